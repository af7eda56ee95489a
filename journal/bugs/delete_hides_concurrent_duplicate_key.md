# A DELETE let a transaction commit a duplicate key

**Found by:** a random comparison of transactions with a model.

**Symptom:** A transaction inserted a key, another committed the same key, and the first deleted an unrelated row and committed. The table had the key twice.

**Cause:** The `DELETE` rewrote the concurrent file, which then counted as the transaction's own. A commit compares its own files only with the others.

**Fix:** A `DELETE` first compares the transaction's keys with the concurrent files, as a query does, and fails with 40001 for a duplicate.

**What failed on the way:** The fix of [delete_conflicts_by_file](delete_conflicts_by_file.md) had added that check, but only after an earlier `DELETE`.

**Cost:** Such a `DELETE` reads the keys of the concurrent files.

**Test:** `DeleteConflictTest.deleteFromAConcurrentFileDoesNotHideItsDuplicateKey`.
