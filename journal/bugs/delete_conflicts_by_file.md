# Deletes of different rows conflict

**Found by:** the work on conflicts between commits of saved tables.

**Symptom:** Two transactions delete different rows of one small saved table. The later commit fails with 40001, where PostgreSQL commits both. No row is lost.

**Cause:** A `DELETE` rewrites each file that loses a row, and its commit needs those files to be current. A small table is one file. A merge of small files causes the same conflict.

**Open:** No fix was tried. The commit would have to identify the deleted rows in the files that replaced theirs.

**Test:** `DeleteConflictTest.deletesOfDifferentRowsBothCommit` is expected to fail.
