# A site missed the end of its stream

**Found by:** testing of the PostgreSQL source.

**Symptom:** After a suspension, the site did not reconnect for two hours.

**Cause:** It blocked in a read without a timeout, and sent nothing.

**Fix:** `BackendMonitor` checks every 5 s that the session's server processes exist. Both ends also send TCP keepalives after 30 s.

**What failed on the way:** nothing.

**Cost:** One small query every 5 s.

**Test:** `SourceConnectionsTest.reconnectsAfterMissingTheEndOfTheStream`, which fails on the earlier code. The reproduction script passes.
