# Sign out at a lagging follower ended no session

**Found by:** a test of console sessions at a partitioned follower.

**Symptom:** A follower that had not applied a sign-in answered 401 for its session. Behind a load balancer, the console then discards the session and the user's draft. It also takes a 401 for a finished Sign out, although every session stays valid.

**Cause:** A replica that had caught up once took an unknown session for an ended one.

**Fix:** The token names the log's epoch and the index of its sign-in. A replica before that position answers 503, and the console offers to try again.

**Options:** A read barrier for each unknown session would let clients without credentials append to the log. An index without the epoch would give 503 instead of 401 after a restore.

**Cost:** None. A session that began without a majority is in no log, and still gets 401 at the other coordinators.

**Test:** `PartitionedFollowerTest.signOutIsRetriableAtAFollowerThatLacksTheSession`.
