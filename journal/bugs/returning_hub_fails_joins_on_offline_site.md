# A returning hub fails joins on an offline site

**Found by:** the tester of the hubs' last fixes.

**Symptom:** A site and a hub were offline while a price list of 7 MB was rewritten eight times, with heaps of 512 MiB. Once the hub was back, a retained join on that site failed with 08006, although the other hub could answer it.

**Cause:** The hub received the reference tables [without their history](reference_history_fails_joins.md). It is the site's primary, and `Placement.assignSites` gives an offline site to its first live hub. That hub cannot read the reference tables at the site's last version, and no retry goes to the standby. The same join on a connected site succeeds, and so does the whole query once the primary is stopped.

**Fix:** None; it stays open. The leader would need to know each hub's oldest reference version, which changes the protocol, or to assign sites for each retry. Before copies could omit the history, the query failed with 54000.

**What failed on the way:** Nothing was tried.

**Cost:** None.

**Test:** `ReturningHubTest.siteIsServedAfterItsPrimaryReturnsWithoutTheReferenceHistory` is expected to fail. It runs the scheduler and the planner against simulated hubs. Its controls pass, with the primary down or with its history.
