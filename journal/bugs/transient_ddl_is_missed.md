# DDL that was undone lost commits or kept wrong values

**Found by:** testing of the PostgreSQL source.

**Symptom:** Four sequences of DDL left the fingerprint unchanged and the rows wrong.

**Cause:** The decoder ignored rows under another root, checked only scalar enum labels against the current names, and allowed for every column that was ever dropped.

**Fix:** It repairs the table if its rows arrive under another root, if a label, also in an array, is unknown or newer than the row, or if a column's index is not explained by a recent drop. A label that may have another's former name gets the LSN of its commit, which is stored in the position and compared with each row's. [A partition that leaves no trace](transient_partition_is_missed.md) is a separate bug.

**What failed on the way:** Ordering labels by transaction id missed a rename in a transaction that began before the row's.

**Cost:** A site that restarts while it lags behind a DROP COLUMN may read that table again. So may one without `test_decoding`, if several new labels are used at once.

**Test:** `SourcePartitionsTest.repairsTableAfterDdlThatWasUndone`, `SourceVersionsTest.followsLabelThatAnOlderTransactionRenamesAndAddsAgain` and `followsLabelThatIsRenamedAndAddedAgainDuringTheRowsTransaction` fail on the earlier code.
