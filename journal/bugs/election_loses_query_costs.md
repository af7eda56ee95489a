# An election loses the costs of the running queries

**Found by:** the project's own records (W26).

**Symptom:** `carpool.queries` has too little CPU time and too few bytes for a query that ran during an election.

**Cause:** Hubs report the costs of shared work with each heartbeat. Only the leader's memory has their sum, and the plan that divides them among queries.

**Fix:** A run that a new leader inherits is charged by its profile. Its handover now also has what its queries had cost before it, in key queries, day queries and failed attempts.

**Open:** A query that is planned again, because its last stage was not yet running or its hub failed too, loses its earlier cost. An inherited run loses what its profile omits, such as steps on other hubs.

**What failed on the way:** Three complete designs were rejected on paper. The hubs would have to know the plan, and keep each query's sum until its outcome is logged. Logging the sums instead would add an entry for each heartbeat, and still lose the last one. Reporting NULL would also drop the part that is known.

**Cost:** Three numbers in the task of each query that has had an earlier stage.

**Test:** `KeyQueryTest.inheritedRunKeepsTheCostOfItsKeyQuery` fails without the fix. It was not run on real processes. `UserCostsTest.inheritedRunKeepsItsCosts` is expected to fail.
