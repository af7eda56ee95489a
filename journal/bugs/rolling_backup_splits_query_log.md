# A restored rolling backup split the query log

**Found by:** testing of recovery.

**Symptom:** Two coordinators were started before the one with the newest copy. That one then did not rejoin, or gave other outcomes.

**Cause:** The two older copies went on in terms that the newest one had already used for other entries, and Raft takes equal terms and indexes for equal entries.

**Fix:** Coordinators that start without a running peer continue in a term that follows the clock, so Raft truncates the late node's conflicting entries. If the leader's log contradicts its snapshot, it moves its log aside and copies the leader's.

**What failed on the way:** nothing.

**Cost:** After a restart of the cluster, terms have 8 digits.

**Test:** `CoordinatorRejoinTest.newestCopyOfARollingBackupFollowsTheOthers`.
