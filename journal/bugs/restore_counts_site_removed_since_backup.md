# A restore counted a site that was removed since the backup

**Found by:** the operator's tools tester.

**Symptom:** After coordinators and hubs were restored, answers had the removed site's rows while it ran, and failed with 08006 once it had stopped.

**Cause:** The leader only added sites from the [signed list](restore_omits_offline_site.md).

**Fix:** The list names the removed sites, and the leader removes them again. Absence from the list is not enough, since coordinators that are set up anew may have a site that no list has seen.

**What failed on the way:** Nothing.

**Cost:** The signed list has a new field. A list from an earlier release names no removed site.

**Test:** `LostSitesTest.countedSiteLeavesOnlyIfTheListNamesItAsRemoved` and `SignedStateRestoreIT.removedSiteStaysRemovedAndAnAddedUserCanBeRemoved`.
