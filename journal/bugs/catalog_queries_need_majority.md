# Catalog queries failed without a majority

**Found by:** the sessions tester.

**Symptom:** With two of three coordinators down, a query on `information_schema` got 57P03.

**Cause:** The read barrier, which keeps a follower from listing outdated views, needs a majority.

**Fix:** Session functions such as `version()`, `current_setting()` and `set_config()` need no barrier, also with the prefix `pg_catalog`. A query that reads a catalog relation keeps it, because an outdated list would be a wrong answer.

**What failed on the way:** nothing.

**Cost:** Catalog relations are unavailable without a majority.

**Test:** `SessionOutageTest.acknowledgedQueryOutlastsTheOutageThatRollsBackACommit`.
