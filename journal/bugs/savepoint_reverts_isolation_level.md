# A savepoint reverted the isolation level, but not the snapshot

**Found by:** the tester of [the saved tables' snapshots](../saved-table-snapshots.md).

**Symptom:** A read-committed query missed an acknowledged commit.

**Cause:** The level could change after a savepoint, and the rollback restored only the setting.

**Fix:** As in PostgreSQL, the level cannot change in a subtransaction.

**Test:** `SavedTableSnapshotTest.savepointCannotRevertTheIsolationLevel`.
