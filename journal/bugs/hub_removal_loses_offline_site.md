# Removing both hubs of a shard lost an offline site's data

**Found by:** reading the code, and then reproduced as `hub_removal_loses_offline_site_data`.

**Symptom:** One `cluster apply` could remove every hub that had the retained data of an offline site.

**Cause:** The change was checked only for results.

**Fix:** It is refused while only running hubs that it removes have such a site's data. `cluster apply` lists an unfilled replica as pending.

**What failed on the way:** Nothing.

**Cost:** Those hubs must leave one at a time.

**Test:** `ClusterCopiesTest.refusesToRemoveEveryHubWithAnOfflineSitesData`.
