# The old commit log is applied after a recovery with import

**Found by:** testing of earlier fixes

**Symptom:** The next start fenced the site, and `accept` then duplicated a row.

**Cause:** The new history began at the clock's time, which was before a logged commit.

**Fix:** It begins after every logged commit, and the old segments are moved aside.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `StoreRecoveryTest.doesNotReplayTheOldLogAfterAnImport`.
