# The shared clock of a hub and a site stopped the cluster

**Found by:** testing of the fix of [leader_clock_jump_outlasts_correction](leader_clock_jump_outlasts_correction.md).

**Symptom:** A machine with a hub and a site was a day ahead for 20 s. Queries on other sites failed with 08006 until the leader changed.

**Cause:** Versions followed a site's clock if any one hub agreed. That site closed them, so the leader kept them.

**Fix:** The leader must agree with a site's clock. A hub's clock vouches for a commit, or for the leader's clock, only if most of its connected sites confirm it. Without such a hub, the leader ignores a jump of its own clock. A site no longer [commits under such a clock](../clock-jumps.md).

**What failed on the way:** Requiring two hubs for commits too was considered, and not built. If the leader and one of two hubs were behind, snapshots would omit the commits of healthy sites.

**Cost:** [slow_leader_understates_staleness](slow_leader_understates_staleness.md). If most sites' clocks are far behind, versions follow a hub that is behind with them.

**Test:** `NodeFaultTest.versionsIgnoreAClockFarAheadThatASiteSharesWithOneHub`, `versionsReturnAfterACommitFarAheadThatOneHubAgreedWith` and `versionsIgnoreAJumpThatTheLeaderSharesWithAHubAndASite`.
