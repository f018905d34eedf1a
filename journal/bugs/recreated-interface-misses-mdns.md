# An interface that was created again with its address received no mDNS

Id: s3-network-3. Status: fixed.

Found by a model-run test of networks in namespaces.

**Symptom.** An adapter was reset between two polls and kept its address. The link's name no longer resolved there, and `approve`
saw no waiting machine, until a restart.

**Cause.** The socket joined the multicast group once for each address, although a membership belongs to the interface's index.

**Fix.** It joins once for each pair of address and index.

**Cost.** None.

**Tests.** `interface_that_is_created_again_with_its_address_is_new`.
