# Joins were stale for minutes after a leader with a fast clock

**Found by:** testing of the core.

**Symptom:** After a change from a leader whose clock was 5 minutes ahead, every query that read a reference table grew
stale, although all nodes were healthy.

**Cause:** A hub used site 0's confirmation of the old leader's last version for all lower versions, however old it
became.

**Fix:** Another version's confirmation saves a request only while it is under 5 s old. A version's freshness is the
better of its own confirmation and that one.

**What failed on the way:** nothing.

**Cost:** A few more requests to site 0.

**Test:** `ReferenceStoreTest.anOldConfirmationOfALaterVersionIsRenewed`.
