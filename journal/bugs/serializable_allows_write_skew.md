# SERIALIZABLE gave only repeatable read (W23)

**Found by:** a review of the project's records.

**Symptom:** Two transactions that each read the table that the other wrote both committed. A table that was created after the snapshot was read as empty.

**Cause:** No commit validated its reads.

**Fix:** A serializable transaction that changes a saved relation fails with 40001 if one that it has read has changed since. Writers are then ordered by their commits, and a reader sees a prefix of them. A relation from after the snapshot gives 40001. `POST /v1/statements` still has no idempotency key, which would be a feature.

**Cost:** Conflicts are found by table, not by row.

**Test:** `SavedTableSnapshotTest.serializableRefusesWriteSkewThatRepeatableReadAllows`.
