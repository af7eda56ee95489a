# A recovery without files emptied a site whose tables had commits

**Found by:** testing of operations.

**Symptom:** A site had imported a file, committed to that table and restarted. It then lost its data directory and its files. A recovery with `import` returned 200, and fresh answers lacked the store.

**Cause:** The check of [import_recovery_without_directory_erases_site](import_recovery_without_directory_erases_site.md) read the import's summary beside the marker, which omits tables with commits. A replacement machine has no such summary at all.

**Fix:** A recovery gets 409 unless `empty_tables` lists exactly the tables without a file.

**What failed on the way:** The first fix refused only if the marker or a hub knew of earlier rows or commits. A replacement machine that has not reached a hub knows of none.

**Cost:** A site that holds only some tables must list the others.

**Test:** `SiteNodeTest.refusesToRecoverFromAnEmptyImportDirectory` and `refusesAnEmptyImportOnAReplacementMachineBeforeAHubConnects`.
