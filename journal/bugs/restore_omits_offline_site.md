# A restore omits an added site that is offline

**Found by:** a review of the repair after a restore.

**Symptom:** A site was added after the backup of coordinators and hubs, and was offline at their restore. Fresh answers lacked its rows until it connected or `cluster apply` ran.

**Cause:** Only the added site itself had a signed record of its membership. The other sites stored their own link alone.

**Fix:** Partial. Hubs store a signed list of the counted sites at every site (`SiteListRelay`). The leader adds the sites of the newest list that is above its log's version (`LostSites`), so a query on the offline site waits and names it. A site that never connected is not in the list, and blocks nothing.

Completing a pending change raises the version to the clock, which outranks that evidence. It now waits until the sites have reported.

The rest has no fix. If every running node was restored, or was offline since before the addition, their disks equal those of a cluster that never added the site. That cluster must answer, and no message distinguishes the two.

**What failed on the way:** Nothing.

**Cost:** Each change of the membership or the schema sends every site about 100 bytes for each site of the cluster. A site learns the ids and link settings of the others. After a restart of all coordinators and hubs, a joining site is counted up to 4 s later.

**Test:** `SignedStateRestoreIT.otherSitesTellRestoredCoordinatorsAndHubsOfAnOfflineSite`. `SignedStateRestoreIT.restoreOfEveryRunningNodeKeepsAnOfflineSite` is expected to fail.
