# A copy hung after the database lost power

**Found by:** testing of the PostgreSQL source.

**Symptom:** The site stayed in a repair's COPY for two hours.

**Cause:** No connection had a timeout or traffic before the stream started.

**Fix:** Every connection starts with a timeout of 30 s. Those that may wait for longer are watched by `BackendMonitor` from before the copy.

**What failed on the way:** nothing.

**Cost:** One small query every 5 s.

**Test:** `SourceConnectionsTest.reconnectsAfterMissingTheEndOfACopy`, which fails on the earlier code. The reproduction script passes.
