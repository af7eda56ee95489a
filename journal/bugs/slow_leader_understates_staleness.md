# A leader far behind understates the staleness for unread sites

**Found by:** testing of the hubs' last fixes.

**Symptom:** The leader was 30 minutes behind. An answer reported an age of 8.6 s, and omitted a commit of 15 s before at an offline site that it did not read. Its rows were exact.

**Cause:** Versions ignore the sites' clocks if those are more than `query.max_clock_skew_s` ahead of the leader's.

**Fix:** Each hub reports which connected sites confirm its clock. If most sites do, that clock bounds the versions in place of the leader's.

**What failed on the way:** Letting the hubs alone vouch for those clocks caused [two_hubs_and_site_clock_jump_stops_cluster](two_hubs_and_site_clock_jump_stops_cluster.md). The bug was then filed as a case of [staleness_omits_unread_sites](staleness_omits_unread_sites.md), but that argument does not cover it: the other sites' clocks tell the two runs apart.

**Cost:** A set of site ids in each heartbeat reply.

**Test:** `NodeFaultTest.stalenessCoversAnUnreadSiteIfTheLeaderIsFarBehind` reported 5 s instead of 15 s without the fix.
