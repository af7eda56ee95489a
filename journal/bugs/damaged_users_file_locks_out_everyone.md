# A node with a damaged users file refused every token for ever

**Found by:** testing of the operator's tools.

**Symptom:** In a cluster whose defined users had never changed, such a node was healthy, and answered 401 to everybody.

**Cause:** The damaged file counted as an empty list at version 0, which the cluster's list at version 0 did not replace.

**Fix:** It counts as version -1, and so does the empty list that an earlier release stored. A coordinator that has replayed its whole log without a change of users takes those of `node.json`, and never logs the empty list.

**Test:** `HttpServerTest.usersAreConfirmedOnlyOnceStoredAndADamagedFileAdmitsNobodyUntilItIsReplaced`, `UserIdentityTest.coordinatorWithADamagedFileHasTheConfiguredUsersIfTheyNeverChanged`.
