# Five seeds of the simulator outlasted their scenarios' limits

Status: fixed. Three seeds showed a defect, and two a wrong check.

**Found by** a model-run tester, at aaf55d4e.

**`service_returns_within_ninety_seconds_of_a_fault_during_any_change`,** seeds 900207, 900228 and 900378. The new chain needed the old one's memory, and the running answer's plan did not list it. The change therefore waited for that answer, as documented, and the scenario's answer never ended.
In seeds 900207 and 900378 an owner thus waited for memory although the answer's plan listed a suitable standby. After 60 s such a standby now replaces the planned chain, at the cost of a further plan and perhaps a slower chain.
In seed 900228 every listed chain needs the drained or the lost machine, so the change can complete only by failing the answer. The scenario allows that wait only if no listed chain is usable.

**`chain_alternates_between_wired_machines_and_isolated_wireless_clients`,** seed 900085. On links with 1% loss, the first plan activated after 9.5 s, and one node had not fetched that state when the set-up's limit of 10 s ended. Seed 1061 is alike. The set-up was first eased by 5 s. A trace then showed that each lost announcement or fetch cost a second, three times in a row. Below 256 nodes, both are now repeated after 0.3 s, and the limit is 10 s again. The slowest of 2,000 seeds takes 9.4 s.

**`long_stream_and_service_outlast_a_short_fault_during_any_change`,** seed 1422, the only failure of seeds 1000 to 1999. By its trace, the drain moves the answer to a listed chain 22 s after the fault has ended, and that chain's load of 8 s is still running when the scenario checks for a running answer, at 30 s. The scenario now requires that the answer has resumed within the 30 s, and allows one load for a handover that is then in progress. That handover must be the planned change's, and no repair.
The former check was wrong: `drain_without_any_fault_suspends_its_stream_for_one_load_whenever_the_transfer_ends` violates it without a fault, and machines that hold only one chain cannot load the next one while the first runs.
