# A test could not restart its coordinator

**Found by:** CI.

**Symptom:** `RestartTimeoutTest` failed once with "Address already in use" when it started its stopped coordinator again.

**Cause:** Each test JVM chose random ports that were free at that moment. Nothing kept the port of a stopped node from
the other JVMs or from local clusters, which used part of the same range. The test PostgreSQL server, which also stops
and starts, had an ephemeral port that any outgoing connection could take.

**Fix:** `TestingPorts` reserves each port with a file lock until its JVM exits, in a range that nothing else uses.

**What failed on the way:** Nothing. The collision was not reproduced; the process that took the port is unknown.

**Cost:** None for the product.

**Test:** The fixtures that restart servers use it: `TestingCoordinators`, `TestingPostgres` and `RaftTransportTest`.
