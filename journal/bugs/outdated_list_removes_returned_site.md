# One store's outdated list removed a member after a restore

**Found by:** testing of the attempt at [restore_counts_site_removed_since_backup](restore_counts_site_removed_since_backup.md).

**Symptom:** A site was removed and added again, and another store missed the second step. After a restore, fresh answers omitted the site while it was offline.

**Cause:** The leader took the newest list that it had seen for the latest, and applied its removals.

**Fix:** A list removes no site that the log or `node.json` has.

**What failed on the way:** Nothing.

**Cost:** The earlier bug is open again.

**Test:** `LostSitesTest.listRemovesNoSiteOfTheLog`.
