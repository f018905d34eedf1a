# KV memory had aliased mutable references

Id: KB47. Status: fixed, without a test that fails.

**Found by** a model's reading of the unsafe code. No wrong output has been seen.

**Cause.** A batch created `&mut [u8]` over all pages of a head while a background layer held `&[u8]` over them on other threads. Each access also
reborrowed the whole buffer, which invalidates the background layer's pointer. The written bytes were disjoint, but both are undefined behaviour.

**Fix.** The cache keeps one raw base pointer, and creates references to single pages only. The kernels take a `KvMemory`, which claims only the parts that
they read. Exports and the source of a page copy use shared references.

**Cost.** The result bits are unchanged. Speed was measured only [together with other fixes](../cost-of-fixes.md).

**Test.** Only Miri could show the former behaviour, and the installed toolchains lack it. Sanitizers see only accesses, which were disjoint. The kernels' golden hashes and the
engine's exactness tests cover the new code.
