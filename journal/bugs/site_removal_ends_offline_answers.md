# Removing a site ended the answers for the other offline sites

**Found by:** checking a record of clients' requests.

**Symptom:** While one store was offline, another was removed. Every chain-wide query without `exclude` then failed with 08006 until the first returned.

**Cause:** The offline store's last version still covers the removed one, so the fallback failed.

**Fix:** A fallback that would read removed sites runs again without them, as a fresh query would, and lists them in `excluded_sites`. A version that the client has fixed still fails with 72000.
A session tells such sites from those that it asked to leave out. So an empty answer does not run again, and a repeatable-read transaction continues without them.

**What failed on the way:** Omitting the site silently would give two answers at one version. Listing every site that was removed since the version would mark answers that never needed it, and name sites that the user may not read.

**Cost:** One more resolution of the filters for each such query. An answer can now list excluded sites without `exclude`. A transaction whose first query did not read the removed site still gets 72000 for a later one that does.

**Test:** `WindowSchedulerTest.answersWhileASiteIsOfflineAfterTheRemovalOfAnother` and `UnavailableSitesTest.transactionContinuesWithoutTheSitesThatWereRemovedSinceItsVersion` fail without the fix. The reproduction passes.
The simulation's check of every answer now accepts an unrequested exclusion, but only of a site that was removed since the version, in an answer with lagging sites and no fixed version.
