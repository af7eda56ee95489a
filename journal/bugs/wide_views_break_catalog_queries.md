# Wide views blocked the catalog queries of every user

**Found by:** testing of the guards.

**Symptom:** After one analyst created 200 views of 1,600 columns, another user's `SELECT version()` had no answer in
two minutes.

**Cause:** The catalog was loaded with one `INSERT` for each column, all in one script.

**Fix:** Rows are inserted in batches, and `information_schema.columns` is a view. Above 10,000 columns of views, only
queries that read columns load them. A database whose load fails is closed.

**What failed on the way:** nothing.

**Cost:** The columns must still fit in the catalog's 256 MiB, or the queries that read them fail. The test has 320,000.

**Test:** `CatalogDatabaseTest.wideViewsAreListed`.
