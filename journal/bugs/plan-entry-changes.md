# An entry of `/cluster/plans` changed after its commit

Status: fixed.

**Found by** a model-run tester, at aaf55d4e.

**How it showed.** The `epoch` of a chain that a plan had kept became that plan's when the chain retired. A response could also lack `plan_hash`.

**Cause.** A chain in service was described with the plan that had put it into service, and a retired one with the listing plan. The hash was looked up once, when the request's node might not know the plan yet.

**Fix.** In the list, a chain always has the epoch of its entry. In one plan's full listing, it always has the epoch of its id. The hash is looked up again at each event until the node knows the plan.

**Cost.** None.

**Test.** The fault campaigns' checker compares every chain of two entries with one epoch.
