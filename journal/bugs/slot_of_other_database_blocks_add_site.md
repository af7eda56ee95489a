# `add-site` never ended if another database had the slot's name

**Found by:** testing of operations.

**Symptom:** With a round trip of 40 ms to the server, the command still ran after 100 s.

**Cause:** An error from the server did not mark the copy as failed, so each retry's "creating the replication slot" counted as work.

**Fix:** It does now. The delay before the next attempt is the same.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SourceStallTest.reportsACopyThatTheServerRefusesAsFailed` fails without the fix.
