# A returning hub fails joins on an offline site

**Found by:** testing of the hubs' last fixes.

**Symptom:** A site and a hub were offline while a price list of 7 MB was rewritten eight times, with heaps of 512 MiB. Once the hub was back, a retained join on that site failed with 08006, although the other hub could answer it.

**Cause:** The hub received the reference tables [without their history](reference_history_fails_joins.md). It is the site's primary, and `Placement.assignSites` gives an offline site to its first live hub. That hub cannot read the reference tables at the site's last version, and no retry goes to the standby. The same join on a connected site succeeds, and so does the whole query once the primary is stopped.

**Fix:** A hub whose copy starts after a version takes the tables at that version, without history, from another hub. It keeps up to 8 such copies.

**What failed on the way:** The first idea was to give the offline site to the hub with the history. A chain-wide join also reads the returning hub's connected sites at that version, so those would have to move too.

**Cost:** A copy of the reference tables over the backbone, and its memory, for each such version. A connected site that must send a diff with lookups at that version still needs its own history of those columns.

**Test:** `ReferenceStoreTest.aHubWithoutTheHistoryTakesAnOldVersionFromAnother`, with real hubs and a real site. It replaces a test against simulated hubs, which assumed a fix at the leader. `ReturningHubIT` runs the scenario on a cluster, through the leader.
