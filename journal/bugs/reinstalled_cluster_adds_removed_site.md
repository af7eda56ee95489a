# Coordinators and hubs that were set up again added a removed site

**Found by:** testing of the operator's tools.

**Symptom:** A store that had missed the removal connected first. The leader added the site from that store's list, and every query over all stores failed with 08006.

**Cause:** A newer list never removed a site.

**Fix:** The signed list names the removed sites. A newer list removes a site that an older one has added, so the order of the lists no longer matters.

**What failed on the way:** Removing [any site](restore_counts_site_removed_since_backup.md) that the list names.

**Cost:** The signed list has a new field. If the coordinators restart between the two lists, the site stays until `cluster apply`.

**Test:** `LostSitesTest.newerListRemovesASiteThatAnOlderListAdded`. The test of [leader_restart_keeps_removed_site](leader_restart_keeps_removed_site.md) shows the restart between the two lists.
