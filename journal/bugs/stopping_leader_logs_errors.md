# A leader that stops under load logs errors

**Found by:** testing of the core.

**Symptom:** Five stops of the leader with SIGTERM logged 282 errors with `ServerNotReadyException`.

**Cause:** Ratis fails a forwarded append while it closes. `RaftNode` passed that on as an internal error.

**Fix:** It reports CANNOT_CONNECT_NOW. The follower retried either error.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `QueryLogTest.closedNodeRefusesAnAppendAsUnavailable`.
