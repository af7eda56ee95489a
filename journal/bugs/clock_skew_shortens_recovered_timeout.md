# A clock offset shortens a query's timeout after a coordinator's restart

**Found by:** testing of the core.

**Symptom:** A coordinator's clock was 300 s slow until its restart. A pending query with `timeout_ms=300000` waited for a restarting site, and timed out with 08006 after 17 s.

**Cause:** Since the fix of [timeout_restarts_with_leader](timeout_restarts_with_leader.md), a starting coordinator subtracts the submission's wall-clock time from its own. An offset between the two counts as elapsed time, down to the last 8 s.

**Fix:** None. The bug is open.

**What failed on the way:** Nothing was built. Two wall-clock times cannot distinguish an offset from an outage. Undoing the earlier fix would extend timeouts at every restart, also with correct clocks.

**Cost:** None.

**Test:** `RecoveredQueriesTest.clockOffsetDoesNotCountTowardsTheTimeout` is expected to fail.
