# A site that is rolled back with its marker omits commits

**Found by:** the records tester

**Symptom:** A site was restored from an image 2 s after a commit. Fresh answers omitted that commit.

**Cause:** Hubs asked an unread site for its latest commit only every 20 s.

**Fix:** A site reports a new commit to both hubs at once, and then at most once a second. One case stays open. If no
hub saw any lost commit, because the site was offline or failed within that second, the restored machine is in exactly
the state of one that merely restarted, and so is the cluster. Only a hub's reply before each acknowledgement could tell
them apart, which would end offline writes.

**What failed on the way:** Nothing.

**Cost:** One small message to each of two hubs for each second in which a site commits.

**Test:** `HighWaterMarkTest.aSiteReportsItsCommitsWithoutBeingAsked`.
`StoreRecoveryTest.detectsARollbackWithTheMarkerOfACommitThatNoHubSaw` is expected to fail.
