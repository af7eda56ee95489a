# An outdated list of sites adds a removed site at a later restart

**Found by:** testing of restores, in the fix of [restore_omits_offline_site](restore_omits_offline_site.md).

**Symptom:** After a restore, an ordinary restart counted a removed site again. Every query then waited for it.

**Cause:** The log kept its restored version, so hubs never replaced the list of a site that had missed the removal. The leader believed that list whenever it arrived first.

**Fix:** The log takes the version of the newest reported list, which voids the older ones for good.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `LostSitesTest.olderListIsVoidAfterARestart`. On the earlier code it fails where the older list adds the site.
