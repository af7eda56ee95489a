# Catalog queries could list outdated views

**Found by:** testing of client sessions.

**Symptom:** A coordinator that was cut off from the others omitted a committed view from `information_schema`.

**Cause:** Catalog queries first got 57P03 without a majority. To avoid that, a coordinator without a leader answered if most hubs had seen no change that it lacked. But a commit does not wait for the hubs, so their silence proves nothing.

**Fix:** Catalog relations always pass the logged barrier, and get 57P03 without a majority, like every other query. Session functions need no barrier.

**What failed on the way:** Ratis's ReadIndex would save the append. In 3.3.0, `ReadIndexHeartbeats.addAppendEntriesListener` skips the heartbeat round if an earlier read has confirmed the same commit index (seen in its bytecode, not run). A paused leader that has been replaced would therefore answer from its old state.

**Cost:** No catalog query is answered without a majority. With one, each costs a batched append, as before.

**Test:** `PartitionedFollowerTest.catalogQueryFailsWithoutAMajority`, and `SessionOutageTest.acknowledgedQueryOutlastsTheOutageThatRollsBackACommit`, which now expects 57P03 during the outage and the same list after it.
