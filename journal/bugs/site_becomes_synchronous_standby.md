# A site could become a synchronous standby

**Found by:** testing of the documented claims.

**Symptom:** After `synchronous_standby_names = '*'`, commits waited for up to 5 s.

**Cause:** PostgreSQL may choose any walsender with a flush position.

**Fix:** Each position is followed, in the same packet, by a status without one.

**What failed on the way:** nothing.

**Cost:** `pg_stat_replication` shows no position or lag of the site.

**Test:** `SourceConnectionsTest.advancesSlotWithoutKeepingAFlushPosition`, which fails on the earlier code. The reproduction script passes.
