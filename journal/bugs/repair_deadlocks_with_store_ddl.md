# A repair deadlocked with the store's DDL

**Found by:** testing of the PostgreSQL source.

**Symptom:** The store's writes waited for 30 s behind a DROP.

**Cause:** The site read the catalog on a second connection, behind DDL that waited for its first one.

**Fix:** That read has a lock timeout of 500 ms, after which the repair releases its locks. A lock timeout of the stream's catalog read ends a running backfill in the same way.

**What failed on the way:** nothing.

**Cost:** The repair or backfill is repeated.

**Test:** `SourceConnectionsTest.releasesRepairLocksForDdlThatBlocksTheCatalogRead`, which uses a new method and so was not run on the earlier code. The reproduction script passes.
