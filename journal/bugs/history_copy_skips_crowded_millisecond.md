# The copy of a history skips the rest of a crowded millisecond

**Found by:** a reading of `HistoryRepair`.

**Symptom:** If more records shared one millisecond than fit a batch, a coordinator that refilled its history, audit log or submissions copied only the first batch, and then counted the gap as closed. A batch has 4,000 records, or down to one if they are large.

**Cause:** The position of the copy was a time alone. To make progress, it stepped over a millisecond that had filled a batch.

**Fix:** `RecordCursor` also has the last record that was read, and the next batch starts after it in the records' total order.

**What failed on the way:** Nothing.

**Cost:** A request carries one record. The messages between coordinators changed.

**Test:** `RecordFilesTest.cursorReadsEveryRecordOfACrowdedMillisecond` fails with the earlier step.
