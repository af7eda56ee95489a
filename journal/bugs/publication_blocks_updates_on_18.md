# On PostgreSQL 18, the publication blocked a store's updates

**Found by:** testing of the PostgreSQL source.

**Symptom:** After `cluster up`, every UPDATE and DELETE of a table with a generated column and `REPLICA IDENTITY FULL` failed with 42P10.

**Cause:** From version 18 on, a publication must include the generated columns of a replica identity. The site created one without them.

**Fix:** The site creates its publication with `publish_generated_columns = stored`, and sets that option on an existing one of its own if a table needs it. It does not publish a table whose identity has a virtual column, removes such a table from its own publication, and stalls with the remedy.

**What failed on the way:** nothing.

**Cost:** Altering an existing publication causes one new copy. A virtual column that is added later blocks that table's updates until the site next reads the catalog.

**Test:** `Postgres18Test`, which needs `POSTGRES_18_BIN`, and `SourceValuesTest.refusesToPublishTableWhoseUpdatesWouldFail`. Both fail on the earlier code. The reproduction script passes.
