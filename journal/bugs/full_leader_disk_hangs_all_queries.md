# A leader with a full disk hung every query

**Found by:** testing of operations.

**Symptom:** After a schema change, no query ended, not even by its timeout. All three coordinators were healthy.

**Cause:** The leader could not save the catalog, so it ended its scheduler and kept leading. Only the scheduler enforced timeouts.

**Fix:** The failed write stops the node. Apart from any cause, `LeaderWatchdog` runs on every coordinator: it fails a query 5 s after its timeout through the log, and a leader without a scheduler for 10 s transfers the leadership.

**What failed on the way:** The watchdog does not use a watch's age, which comes from the wall clock after a restart. One follower with a fast clock would have ended queries early.

**Cost:** One pass over the active queries each second.

**Test:** `CoordinatorDiskErrorTest.queriesEndAlthoughTheLeaderCannotSaveANewCatalog`.
