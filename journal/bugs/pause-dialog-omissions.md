# The pause dialog omitted an outage, waiting answers and a warning

Id: F84. Status: fixed.

Found by a model-run test of the dashboard. During a change of plan the dialog offered a handover and did not say that
service would stop. It said that nobody was using the machine while answers waited for a stage, and it dropped the
reply's warning.

**Cause.** The leader assesses `indispensable_nodes` only while the plan is stable, and the page took the empty list for
an assessment. It filtered out waiting requests, and discarded the reply.

**Fix.** While a chain is pending, broken or has a stage that must move, the dialog says that nobody may get an answer.
It counts waiting requests. A pause that cannot be stored is now an error of the node, which the page shows, so no
successful reply has a warning.

The case that first showed the dropped warning no longer runs: the spare file that it replaces has another name, and it
expects a successful reply. With the new name, the page showed "The change is in force, but a restart may undo it".
Nobody else has confirmed that yet.

**Cost.** During a change of plan the dialog states a possibility, not an assessment.

**Tests.** "a pause names waiting answers, a possible outage during a change of plan, and a failure to store it" in
`tests/clients/pages/dashboard.test.js`.
