# A leader's wrong clock failed every query after its correction

**Found by:** testing of the core.

**Symptom:** The leader's clock was a day ahead for 15 s, while one of two hubs was down or shared that clock. Versions stayed a day ahead, so queries timed out with 08006.

**Cause:** A leader never chose a version below its last one, even if every site had refused to close that.

**Fix:** It discards versions that are more than `site.max_clock_skew_s` ahead of its own clock, of the hubs' clocks, and of the latest version that a site has closed or committed, plus the time since. The last bound keeps the versions if the leader and the hubs are set back together.

**What failed on the way:** Nothing.

**Cost:** An answer that read no site could have a higher version than later answers, [until a later fix](versions_go_back_after_fast_leader.md). If a site shared the wrong clock and closed such a version, a new leader is still needed.

**Test:** `NodeFaultTest.versionsReturnAfterTheCorrectionOfALeaderAndAHubFarAhead` and `versionsDoNotFollowALeaderAndHubsFarBehind`.
