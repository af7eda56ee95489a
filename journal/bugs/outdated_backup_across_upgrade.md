# A site's backup from before its first purge is refused after the upgrade

**Found by:** testing of the upgrade's repair.

**Symptom:** The backup had every commit, but the restored site was fenced with 57P03. The error names the recovery command.

**Cause:** The repair of [upgrade_keeps_doubled_sums_of_shrunk_table](upgrade_keeps_doubled_sums_of_shrunk_table.md) had raised the site's incarnation. The backup has no purged history, so its own upgrade does not. The marker and the hubs take the lower number for lost commits.

**Fix:** This is now the documented behaviour: such a backup needs `accept`, and loses nothing. The repair was kept, since wrong sums are worse.

**What failed on the way:** Nothing was tried.

**Cost:** None.

**Test:** `EmptyRowGroupRepairTest.completeBackupFromBeforeTheFirstPurgeNeedsAcceptAfterTheUpgrade`.
