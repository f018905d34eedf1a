# Remainders of status and of `model set`

Status: partly fixed. Known as H52, H57 and J54.

**Found by** model-run testers of earlier releases.

| Fixed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Before the first download, `model set --context` was refused on other members | The request is only in one machine's settings | They pass the options on to it, unless `--draft` names a file, which that machine cannot read | The former expected failure `options_of_a_first_model_can_be_lowered_on_any_member` |
| Just after a change of voters, the pause dialog said that nobody used the machine | The first voter collects the open requests, and a new one called its list complete before any report | It answers after 1.5 s, which also delays the first `layerpool status` after its start | `list_of_a_new_collector_is_not_complete_without_the_running_request` |
| After `recover` across an upgrade, status named the discarded plan but not its `model set` | A migrated state has no earlier revisions, and presumes them all to be its own | The discarded plans name a selection whose model no kept plan has | `discarded_plan_names_a_selection_that_a_migrated_state_presumes_to_know` |

| Open | Cause | Test |
| --- | --- | --- |
| [A failed path was not named within 30 s](failures-on-overloaded-cores.md) | A change of leader, or a silent peer, loses the check | Two expected failures in the simulator |

ZFS's cache has been [checked only with a mock](networks-without-a-cluster.md).
