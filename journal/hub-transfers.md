# Verifying and transferring a hub's files

## Problem

A relayed model was never compared with the hub's SHA-256: with 256 KiB zeroed it served other text. Small files, such as
`tokenizer.json`, were not checked even when downloaded. An outage of 40 s, a 429 or one 403 ended `up`, and hashing
started over. With signed URLs that are bound to a `Range`, one model took 516 resolves; the hub allows 3,000 in five minutes.

## Verifying a file that is not stored

SHA-256 needs the file in order. The manifest needs it in shard order, which permutes tensors and computes some.

| Option | Model sizes from the hub | Verdict |
| --- | --- | --- |
| A checksum pass beside the hashing pass | 3 | It verifies other bytes than those that were hashed |
| A checksum pass that records block hashes, then hashing through verified reads | 3 | Right, and an hour more for 420 GB at 1 Gbit/s |
| **The same pass also hashes each chunk that is contiguous in the file** | **2.01 to 2.02** | The remaining chunks take verified reads |

Only the last was built. Chunks are located with the unverified header, which is safe: a hash is keyed by its file range,
and the header is read again through the block hashes. Safetensors files with a tensor for each expert have more chunks that
span tensors; by calculation, 14% with experts of 29 MB. A checkpoint holds the SHA-256 state, so `sha2` replaced `ring`,
whose state cannot be serialized. The cost is that one file is now one stream, where hashing used eight.

## Requests

A download or scan is one request for the remainder of a file. A relay keeps one response open for each tensor that is being
read, in place of windows of up to 2 MiB. A refused signed URL is replaced by resolving *without* a range, which gives one
that is valid for all ranges.

Real nodes against a mock hub on loopback that binds URLs to ranges, one run each. Every `tiny` answer equalled that of the
local file.

| Case | Resolves | Range requests | Model sizes sent |
| --- | --- | --- | --- |
| Download of `tiny`, 422 MB | 4 | 4 | 1.007 |
| The same with a SIGKILL, 40 s of outage, 20 s of 429, an expired URL and one 403 | 7 | 7 | 1.012 |
| Relay of `tiny` | 4 | 775 | 2.017 |
| Relay of `moe`, 4.2 GB, with a SIGKILL halfway through the scan | 7 | 700 | 2.012 |
| Relay with 256 KiB zeroed | 4 | 4 | 1.007, then refused |

Three of the four resolves are `up` reading the header three times. The relay of `moe` peaked at 68 MB and stored 0.8 MB.
Nothing of 420 GB was transferred; its chunk tables would take about 25 MB more during the scan.

## Wrong guesses

- The file list was assumed to carry checksums. A real mirror lists only names and sizes, and has them in `ETag`.
- A refusal was first retried for 0.7 s everywhere. That suits a mistyped name, and would still have let a proxy end a long
  download. Once a request has delivered bytes, refusals now count as an outage.
