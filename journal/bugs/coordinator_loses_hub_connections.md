# A read fails when a paused coordinator has lost its hub connections

**Found by:** an earlier run, recorded in [query-log.md](../query-log.md).

**Symptom:** A coordinator lost its connections to both hubs for a short time, and a read of rows failed.

**Cause:** Hubs close a connection that answers no ping, since a paused peer cannot be told from a dead one. Pauses of 6 s cost the coordinator both connections, and pauses of 1 and 3 s none. It connects again within 0.5 s.

**Fix:** Page reads retry for 5 s. All 1,040 reads directly after those pauses got 200. One attempt counts for at most 2 s of that period, because a pause during a read used to consume all of it.

**What failed on the way:** Nothing.

**Cost:** A read whose hubs are all silent gets its 503 about 3 s later.

**Test:** `PageReaderTest`.
