# Replaced coordinators could not compute a lost result again

**Found by:** testing with a record of requests.

**Symptom:** After each coordinator's disk had been replaced, a deterministic query whose result was lost got 410.

**Cause:** A node that installed a snapshot copied the history from its peers, but not the archive of submissions. The archive was not synchronized before a snapshot either.

**Fix:** The archive has its own gap and repair, for which `/health` and a removal wait. A read gets 503 instead of 410 while only an unreachable coordinator may have the submission.

**What failed on the way:** Nothing.

**Cost:** A new coordinator is healthy only once it has the whole history.

**Test:** `CoordinatorRefillTest.disksThatAreReplacedAtEachHealthyReplyKeepSubmissionsAndEvents`.
