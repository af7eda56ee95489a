# Deletes of different rows conflicted

**Found by:** the work on conflicts between commits of saved tables.

**Symptom:** Two transactions deleted different rows of one small saved table. The later commit failed with 40001, where PostgreSQL commits both.

**Cause:** A `DELETE` rewrites each file that loses a row, and its commit needed those files to be current. A merge of small files caused the same conflict.

**Fix:** A row has an id, which follows from its first file and its index. A rewritten or merged file stores its rows' ids as one more column. If a removed file is no longer current, `DeletionRebase` deletes the same ids from the files that have replaced it, and fails only if one is missing.

**What failed on the way:** Matching rows by value needs no format change, but was rejected: it misses a conflict with a commit that deletes a row and inserts an equal one.

**Cost:** The ids are mostly consecutive, and count towards no quota. A rebase reads the ids of the concurrent files, and takes 8 bytes of heap for each row of the removed ones.

**Test:** `DeleteConflictTest`, whose first test failed before. `SavedTableInterleavingTest` now permits 40001 for a `DELETE` only if its rows are gone.
