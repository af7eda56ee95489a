# A coordinator with a replaced disk stayed unhealthy

**Found by:** `CoordinatorFailureTest.historySurvivesTheReplacementOfEveryDiskInTurn`, twice.

**Symptom:** A wiped coordinator was not healthy within 60 s. The second time, Ratis's `StateMachineUpdater` was spinning on an entry below the node's only snapshot, and the node could not close.

**Cause:** Ratis 3.3.0 requests a reload by setting a field, and resets that field at the end of a reload. A snapshot that is installed during the load of another is therefore never loaded, although it has replaced the log. The earlier snapshot of the failed run was inferred from the applied index.

**Fix:** A follower refuses a snapshot until it has loaded the previous one, and the leader retries.

**What failed on the way:** After the first failure, 40 runs under load passed, and showed nothing. A thread dump of the second did. The first fix waited only for the state machine's own load. It survived 4,154 consecutive snapshots on an overloaded machine, but a delay of 30 ms after the load brought the hang back.

**Cost:** Up to 200 ms for such a snapshot. Ratis resets its field a few statements after the load, which no callback reports, so the follower looks for `reload` in the stack of that thread. The test fails if Ratis renames it.

**Test:** `RaftTransportTest.snapshotThatArrivesDuringTheLoadOfAnotherIsLoadedToo` pauses the load inside the state machine, and after its last callback. The first fix fails the second case.
