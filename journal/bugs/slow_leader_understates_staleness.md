# A leader far behind understates the staleness for unread sites

**Found by:** the tester of the hubs' last fixes.

**Symptom:** The leader was 30 minutes behind. An answer reported an age of 8.6 s, and omitted a commit of 15 s before at an offline site that it did not read. Its rows were exact.

**Cause:** Versions ignore the sites' clocks if those are more than `query.max_clock_skew_s` ahead of the leader's.

**Fix:** None. It is a case of [staleness_omits_unread_sites](staleness_omits_unread_sites.md).

**What failed on the way:** Letting the hubs vouch for those clocks caused [two_hubs_and_site_clock_jump_stops_cluster](two_hubs_and_site_clock_jump_stops_cluster.md), which is worse.

**Cost:** None.

**Test:** `NodeFaultTest.stalenessCoversAnUnreadSiteIfTheLeaderIsFarBehind` is expected to fail: the answer reports 5 s instead of 15 s. Its control, with a leader 3 minutes behind, passes.
