# A recovery without files emptied a site whose tables had commits

**Found by:** the operator tester.

**Symptom:** A site had imported a file, committed to that table and restarted. It then lost its data directory and its files. A recovery with `import` returned 200, and fresh answers lacked the store.

**Cause:** The check of [import_recovery_without_directory_erases_site](import_recovery_without_directory_erases_site.md) read the import's summary beside the marker, which omits tables with commits. A replacement machine has no such summary at all.

**Fix:** The recovery also gets 409 if a hub knows of imported rows, or if an import directory is configured and the marker or a hub knows of a commit.

**What failed on the way:** Nothing. A site without a configured import directory is not refused for its commits alone, since this recovery is its only way to start again without a backup. A replacement machine that has not reached a hub knows of no earlier rows.

**Cost:** A site with commits whose import directory was always empty needs a CSV file with only a header.

**Test:** `SiteNodeTest.refusesToRecoverFromAnEmptyImportDirectory` and `StoreRecoveryTest.replacementMachineLearnsOfEarlierRowsFromAHub` fail without the fix. `SiteNodeTest.refusesAnEmptyImportOnAReplacementMachineBeforeAHubConnects` shows the open case, and is expected to fail.
