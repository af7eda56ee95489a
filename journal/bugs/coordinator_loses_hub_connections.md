# A coordinator briefly lost both hub connections

**Found by:** an earlier run, recorded in [query-log.md](../query-log.md).

**Symptom:** A coordinator lost its connections to both hubs for a short time.

**Cause:** Very likely the injected fault: the node had just been paused, and hubs close a connection that answers no ping. In a new run, pauses of 6 s cost the coordinator both connections, and pauses of 1 and 3 s none.

**Fix:** Page reads retry for 5 s. All 1,040 reads directly after those pauses got 200.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** None was added.
