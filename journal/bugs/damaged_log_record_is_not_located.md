# A fenced site does not say where its commit log is damaged

**Found by:** a review of the changed tests.

**Symptom:** The message named the missing versions, but no longer the file and the offset, and its test had lost that check.

**Cause:** The reader that skips damaged records kept no list of them.

**Fix:** The message names the file and offset of each.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `StoreRecoveryTest.fencesLogWithDamagedDurableRecord` fails without the fix.
