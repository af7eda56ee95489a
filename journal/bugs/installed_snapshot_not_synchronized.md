# A received snapshot was not synchronized

**Found by:** testing of durability.

**Symptom:** A follower that lost power after catching up had an empty snapshot file, and failed at every start.

**Cause:** Ratis does not fsync a snapshot that it installs.

**Fix:** The follower synchronizes the snapshot and its directories before it replies, and a node does the same for its own before the log is purged. A node whose snapshot is invalid anyway copies the log from the others.

**What failed on the way:** nothing.

**Cost:** A few fsyncs for each snapshot.

**Test:** `CoordinatorFailureTest.followerWithMissingOrEmptyFilesCopiesTheLogAgain` covers the empty file. No test in the build cuts power.
