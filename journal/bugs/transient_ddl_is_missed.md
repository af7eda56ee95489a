# DDL that was undone lost commits or kept wrong values

**Found by:** the connector tester.

**Symptom:** Four sequences of DDL left the fingerprint unchanged and the rows wrong.

**Cause:** The decoder ignored rows under another root, checked only scalar enum labels against the current names, and allowed for every column that was ever dropped.

**Fix:** It repairs the table if its rows arrive under another root, if a label, also in an array, is unknown or newer than the row, or if a column's index is not explained by a recent drop.

**What failed on the way:** Labels are ordered by transaction id, so a rename in a transaction that began before the row's is still missed if it adds the old name again.

**Cost:** A site that restarts while it lags behind a DROP COLUMN may read that table again.

**Test:** `SourcePartitionsTest.repairsTableAfterDdlThatWasUndone`, which fails on the earlier code. The reproduction script passes. `SourceLimitsTest.followsLabelThatAnOlderTransactionRenamesAndAddsAgain` is expected to fail.
