# A site that is rolled back with its marker omits commits

**Found by:** testing of the documented claims

**Symptom:** A site was restored from an image 2 s after a commit. Fresh answers omitted that commit.

**Cause:** Hubs asked an unread site for its latest commit only every 20 s.

**Fix:** A site reports a new commit to both hubs at once, and then at most once a second. A site that is
[known to be restored](../site-recovery.md) waits for an operator. An undeclared disk image remains a limit: if no hub saw
a lost commit, the machine and the cluster are in exactly the state that follows a restart. The writer's next
`previous_commit_version` detects that.

**What failed on the way:** Nothing.

**Cost:** One small message to each of two hubs for each second in which a site commits.

**Test:** `HighWaterMarkTest.aSiteReportsItsCommitsWithoutBeingAsked`; `StoreRestoreTest.knownRestoreWaitsForAnOperator` and, for the limit, `writerDetectsAnUndeclaredImageAfterOtherCommitsAndRestarts`.
