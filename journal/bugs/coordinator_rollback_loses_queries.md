# A coordinator that was rolled back with its marker lost queries

**Found by:** the records tester.

**Symptom:** With the hubs restarted and the intact coordinator down, two old logs elected a leader. Ids then got 404 or the rows of other queries.

**Cause:** Hubs held the commit mark in memory, and a coordinator trusted its disk after 2 s.

**Fix:** Hubs store the mark (`HubWitness`). `LogWitnesses` starts Ratis only when a reachable log reaches the mark, or enough peers have reported. If no log does, `/health` names `POST /v1/recovery`, after which the log continues in a higher term.

**What failed on the way:** nothing.

**Cost:** A single coordinator, or two of three, cannot restart until a hub is up. The mark trails the log by up to 200 ms, so a rollback that loses only those entries is detected by the other logs alone.

**Test:** `LogWitnessesTest`, `HubWitnessTest` and `CoordinatorFailureTest.restoredCoordinatorsServeOnceTheLossIsAcceptedAndReuseNoId`. `CoordinatorRestoreTest.rollbackKeepsAQueryThatIsNewerThanTheCommitMark` is expected to fail.
