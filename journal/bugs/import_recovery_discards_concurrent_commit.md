# A recovery discarded a healthy site's concurrent first commit

**Found by:** testing of the site fixes.

**Symptom:** A site had repeated its import under an older schema. A recovery with `import` overlapped its first transaction. Both got 200, and the transaction's rows were lost.

**Cause:** The fix of [repeated_import_ignores_added_column](repeated_import_ignores_added_column.md) let a site that is not fenced recover, if it had no durable commit. A commit in progress was not seen. No release had the bug.

**Fix:** A commit ends that permission before it begins. The recovery checks it and suspends the store under the same lock, so one of the two requests is refused.

**What failed on the way:** Nothing. Holding the catalog's write lock for the whole recovery was rejected: a fenced site's transactions would wait for the import instead of getting 503.

**Cost:** One briefly held lock for each commit.

**Test:** `StoreSchemaChangeTest.refusesARecoveryDuringTheFirstCommitOfARepeatedImport` fails without the fix.
