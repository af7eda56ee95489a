# A site's failed fsync failed queries with XX000

**Found by:** testing of the core, once.

**Symptom:** After EIO on a site's fsync, two queries failed with XX000 instead of running again.

**Cause:** DuckDB's message `fsync failed!` names no errno, so it counted as an internal error, which is not retried. So did
`Could not fsync file` with an errno that no rule listed, such as ESTALE.

**Fix:** Both are I/O errors, and mark the database's disk as failed.

**What failed on the way:** The failure was not repeated on a cluster, since the reply races the site's shutdown. The test's
messages come from DuckDB alone, with errors injected into its fsync calls.

**Cost:** None.

**Test:** `DuckDbErrorsTest.failedFsyncIsAnIoError` fails without the fix.
