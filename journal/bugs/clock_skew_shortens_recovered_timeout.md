# A clock offset shortens a query's timeout after a coordinator's restart

**Found by:** testing of the core.

**Symptom:** A coordinator's clock was 300 s slow until its restart. A pending query with `timeout_ms=300000` waited for a restarting site, and timed out with 08006 after 17 s.

**Cause:** Since the fix of [timeout_restarts_with_leader](timeout_restarts_with_leader.md), a starting coordinator subtracts the submission's wall-clock time from its own. An offset between the two counted as elapsed time, down to the last 8 s.

**Fix:** Two readings of one wall clock cannot tell an offset from an outage, but the other nodes' clocks can. A submission records by how much its clock was behind the cluster's time, if that is over 10 s. The leader takes the present from the slowest of its own and the hubs' clocks.
A recovered query starts before the hubs have reported, so it runs again if it fails at a timeout that their clocks have since extended.

**What failed on the way:** The cluster's time as the present. It follows a leader that is up to `query.max_clock_skew_s` ahead, which is twice the default timeout.

**Cost:** With wrong clocks, a recovered query can wait longer than its timeout, by their offset.

**Test:** `RecoveredQueriesTest.clockOffsetDoesNotCountTowardsTheTimeout` was expected to fail, with an input that equalled a true downtime. It now has the recorded offset. `RestartTimeoutTest` covers a clock that is ahead after the restart.
