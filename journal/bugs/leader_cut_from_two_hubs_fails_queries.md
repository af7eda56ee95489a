# A leader that was cut off from a site's hubs kept leading

**Found by:** testing of the core.

**Symptom:** That site's queries failed with 08006 for as long as the partition lasted.

**Cause:** One reachable hub satisfied the check.

**Fix:** Every coordinator probes every hub. The leader hands over to a peer that has reached more hubs for 5 s.

**What failed on the way:** nothing. If no coordinator reaches either hub of a site, that site still does not move to a third hub.

**Cost:** Followers probe the hubs 10 times a second too.

**Test:** `CoordinatorFailureTest.leaderThatReachesFewerHubsThanAPeerStepsDown`.

The outside reproduction now reads the site's hubs from the topology's `shards`. Its trigger and expected values are unchanged.
