# An open TRUNCATE or swap discarded a later acknowledged INSERT

**Found by:** testing of the features for data teams.

**Symptom:** Both transactions committed, and the row was gone. `CASCADE` likewise dropped what others had created meanwhile, and an insert followed a swap into the table that was set aside.

**Cause:** A commit applied its changes again to the latest state, without comparing that with what its statements had seen.

**Fix:** `CommitConditions` records the first use of each committed relation. The commit fails with 40001 if it would discard rows or relations that it has not seen. An implicit transaction that runs no query and adds no row takes effect at its commit, so a lone `TRUNCATE` or `DROP` does not fail beside a writer.

**On the way:** The first version counted a query after the transaction's own `TRUNCATE` as a read of committed rows, and so failed without any concurrent commit.

**Cost:** Of two concurrent reloads of one table, the later now fails with 40001.

**Test:** `SavedTableSnapshotTest.commitDoesNotDiscardAConcurrentInsert`, `cascadeDoesNotDropAConcurrentRelation`, `readAfterAnOwnTruncationIsNoConflict` and `insertFollowsARenameButNotASwap`.
