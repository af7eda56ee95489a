# The shared clock of two hubs and a site stopped the cluster

**Found by:** testing of the hubs' last fixes.

**Symptom:** Both hubs and site 0 were a day ahead for 20 s, without a commit. After the correction, queries on other sites failed with 08006 until the leader changed.

**Cause:** Versions followed a site's clock if two hubs agreed with it, whatever the leader's clock said.

**Fix:** Only the leader's clock bounds the site clocks that versions follow.

**What failed on the way:** Requiring two hubs was the first fix of [hub_and_site_clock_jump_stops_cluster](hub_and_site_clock_jump_stops_cluster.md).

**Cost:** [slow_leader_understates_staleness](slow_leader_understates_staleness.md).

**Test:** `NodeFaultTest.versionsIgnoreAClockFarAheadThatASiteSharesWithAllHubs` fails without the fix.
