# An election loses the costs of the running queries

**Found by:** the project's own records (W26).

**Symptom:** `carpool.queries` has too little CPU time and too few bytes for a query that ran during an election.

**Cause:** Hubs report the costs of shared work with each heartbeat. Only the leader's memory has their sum, and the plan that divides them among queries.

**Open:** No fix was built. The hubs would have to know that plan, and keep each query's sum until its outcome is logged. Logging the sums instead would add an entry for each heartbeat, and still lose the last one. Reporting NULL would also drop the part that is known.

**Test:** `UserCostsTest.inheritedRunKeepsItsCosts` is expected to fail.
