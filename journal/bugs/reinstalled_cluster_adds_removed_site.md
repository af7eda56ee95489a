# Coordinators and hubs that were set up again added a removed site

**Found by:** the operator's tools tester.

**Symptom:** A store that had missed the removal connected first. The leader added the site from that store's list, and every query over all stores failed with 08006.

**Cause:** A newer list never removed a site.

**Fix:** That of [restore_counts_site_removed_since_backup](restore_counts_site_removed_since_backup.md).

**What failed on the way:** Nothing.

**Cost:** None. Queries wait for the removed site until a store with the newer list connects.

**Test:** `LostSitesTest.countedSiteLeavesOnlyIfTheListNamesItAsRemoved`.
