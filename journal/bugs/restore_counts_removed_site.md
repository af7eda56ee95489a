# A restore counts a removed site that still runs

**Found by:** the operator's tools tester.

**Symptom:** A site was added and removed again after the backup of coordinators and hubs, and kept running. After their restore, answers had its rows.

**Cause:** The site's own signed topology was newer than the restored log, which sufficed to add it.

**Fix:** If any site has a later [list of all sites](restore_omits_offline_site.md), that list decides.

**What failed on the way:** Nothing.

**Cost:** None. The site still returns if no other site that knows of its removal connects within 4 s of the hub's start. It is removed again once such a site connects.

**Test:** `LostSitesTest.runningSiteStaysRemovedIfALaterListLacksIt`. `RemovedSiteRestoreTest.removedSiteThatReportsFirstIsInNoMembership` is expected to fail.
