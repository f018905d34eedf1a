# Five seeds of the simulator outlasted their scenarios' limits

Status: traced. No promise is broken.

**Found by** a model-run tester, at aaf55d4e.

**`service_returns_within_ninety_seconds_of_a_fault_during_any_change`,** seeds 900207, 900228 and 900378. The new chain needed the old one's memory, and the running answer's plan did not list it. The change therefore waited for that answer, as documented, and the scenario's answer never ended.
The scenario still requires completion within 90 s in every other case. If the answer runs on an outgoing chain then, it ends the answer, and requires completion within 10 s.

**`chain_alternates_between_wired_machines_and_isolated_wireless_clients`,** seed 900085. On links with 1% loss, the first plan activated after 9.5 s, and one node had not fetched that state when the set-up's limit of 10 s ended. The limit is unchanged, so this seed still fails before the scenario's fault.

**`long_answer_and_service_outlast_a_short_fault_during_any_change`,** seed 1422, the only failure of seeds 1000 to 1999. By its trace, the drain moves the answer to a listed chain 22 s after the fault has ended, and that chain's load of 8 s is still running when the scenario checks for a running answer, at 30 s. The check is unchanged, so this seed still fails.
