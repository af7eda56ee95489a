# Removing a site ended the answers for the other offline sites

**Found by:** checking a record of clients' requests.

**Symptom:** While one store was offline, another was removed. Every chain-wide query without `exclude` then failed with 08006 until the first returned.

**Cause:** The offline store's last version still covers the removed one, so the fallback failed.

**Fix:** A fallback that would read removed sites runs again without them, as a fresh query would, and lists them in `excluded_sites`. A version that the client has fixed still fails with 72000.
A session tells such sites from those that it asked to leave out. So an empty answer does not run again, and a repeatable-read transaction continues without them.

**What failed on the way:** Omitting the site silently would give two answers at one version. Listing every site that was removed since the version would mark answers that never needed it, and name sites that the user may not read.

A tester broke the first fix (`fallback_omits_returned_site`): it also left out a store that had been removed and added again, and `CREATE TABLE AS` stored such a total. A returned site is now never left out, so that query waits, and saving an answer that lacks a removed site fails with 55000.

**Cost:** One more resolution of the filters for each such query. An answer can now list excluded sites without `exclude`. A transaction whose first query did not read the removed site still gets 72000 for a later one that does.

**Test:** `WindowSchedulerTest.answersWhileASiteIsOfflineAfterTheRemovalOfAnother` and `UnavailableSitesTest.transactionContinuesWithoutTheSitesThatWereRemovedSinceItsVersion` fail without the fix, as do `waitsForAnOfflineSiteRatherThanLeavingOutOneThatHasReturned` and `tableReceivesNoAnswerThatLacksARemovedSite` without its correction. Both reproductions pass.
The simulation's check of every answer now accepts an unrequested exclusion, but only of a site that was removed since the version and has not returned, in an answer with lagging sites and no fixed version.
