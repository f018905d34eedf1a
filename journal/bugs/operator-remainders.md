# Remainders of status and of `model set`

Status: open. Known as H52, H57 and J54.

**Found by** model-run testers of earlier releases. No fix was attempted.

| What happens | Cause | Test |
| --- | --- | --- |
| Before the first download, `model set --context` is refused on other members, which name the right machine | The request is only in that machine's settings | `options_of_a_first_model_can_be_lowered_on_any_member` is expected to fail |
| The pause dialog can omit an outage just after a change of voters | The leader assesses indispensable machines once a minute | None |
| After `recover` across an upgrade, status named the discarded plan but not its `model set` | Not traced | None; seen once |
| [A failed path was not named within 30 s](failures-on-overloaded-cores.md) | Not traced | None; it did not recur in 21 runs |
| A repeated prompt had no cached tokens after `cache clear`, a change of sessions and a handover | Not traced | None; seen once |

ZFS's cache has been [checked only with a mock](networks-without-a-cluster.md).
