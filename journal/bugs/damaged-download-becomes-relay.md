# A member's damaged download was never replaced

Id: operator-7b. Status: fixed.

**Found by** a model-run test of the operator's commands. On a machine that had not created the cluster, a download whose damage was noticed
stayed as it was. The node relayed the hub at every start, and served nothing while the hub was down.

**Cause.** A member first opens its source to compare samples, and did that with a download limit of zero.

**Fix.** Both ways of opening a source share one function, with the node's disk budget and its progress reports.

**Cost.** None.

**Test.** `hub_sources::member_replaces_its_damaged_download`.
