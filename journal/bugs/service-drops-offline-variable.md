# The service dropped `HF_HUB_OFFLINE`

Status: fixed. Known as the second half of G51.

**Found by** a model-run tester of the operator's tools.

**How it showed.** A service that was installed from an offline shell contacted the hub.

**Cause.** The list of kept variables lacked it, and `TRANSFORMERS_OFFLINE`. It now has every variable that the hub crate reads.

**Cost.** An installed service needs `service install` again.

**Test.** `service_keeps_its_environment_logs_and_restarts_a_killed_node` in crates/layerpool/tests/cli/service.rs.
