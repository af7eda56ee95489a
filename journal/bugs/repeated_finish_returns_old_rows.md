# A repeated Finish committed the rows of an earlier revision

**Found by:** a reading of the log, then a test with stalled disks.

**Symptom:** An answer lacked a commit at or below its version.

**Cause:** The log rejected the first `Finish` and gave the query newer rows. The leader repeated the command after a timeout, and that passed the check.

**Fix:** `Finish` has the number of its run, and the log ignores that of an earlier one.

**Test:** `RelationVersionsTest.repetitionOfARejectedOutcomeIsIgnored`.
