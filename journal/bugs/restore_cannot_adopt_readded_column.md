# After a restore, `cluster apply` could not take over a column that was added again

**Found by:** testing of operations.

**Symptom:** A column was dropped and added again after the backup of the coordinators and hubs. With another type, `apply` refused the current schema as no widening. With the same type, it changed nothing. Queries on the column failed with 55000.

**Cause:** The command planned from the restored catalog. Only the coordinator knew the sites' later one.

**Fix:** The command reads that catalog from `GET /v1/catalog/latest`, and takes it over if it has the file's tables.

**What failed on the way:** Planning every change from the sites' catalog was ruled out: one site's claim could then block a change of users or nodes.

**Cost:** One more request for each schema change.

**Test:** `LocalClusterFilesTest.takesOverTheSitesCatalogWithAColumnThatWasAddedAgain`, which fails without the takeover. The reproduction script passes.
