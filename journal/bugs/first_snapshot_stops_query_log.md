# A coordinator's first snapshot can stop its query log

**Found by:** a run of `CoordinatorFailureTest` that never ended.

**Symptom:** A follower's Raft server closed at its first snapshot. A real node restarts it; the test's node stayed down.

**Cause:** The error was not logged, and is inferred from Ratis 3.3.0. While it knows no snapshot, it searches the directory and passes the result, also null, to `updateLatestSnapshot`. That throws a `NullPointerException` if the background writer has registered a snapshot meanwhile.

**Fix:** The storage ignores null. `synchronizeSnapshots` also no longer fails if Ratis deletes an old snapshot during its listing.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `QueryLogTest.emptySearchKeepsTheSnapshotThatWasWrittenMeanwhile`.
