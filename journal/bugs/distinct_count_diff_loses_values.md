# Distinct counts went wrong when their diffs needed several passes

**Found by:** testing of the core.

**Symptom:** After a large commit, about half of 60 retained distinct counts over sliding date ranges were too low, and
stayed so at later versions.

**Cause:** A diff subtracts the counts of the affected values at the old version, and adds those at the new. The
affected values came from the dates of the diffs in the same pass, and a memory limit divided the diffs into different
passes at the two versions.

**Fix:** The affected values come from the dates of all diffs of the selection, in every pass. From a manifest of format
version 1, hubs discard the distinct counts that have no date key.

**What failed on the way:** Three versions of the test passed without the fix. A later pass must lack a date of the first.

**Cost:** A later pass can read a few more rows. After the upgrade those aggregates are transferred again.

**Test:** `SiteScannerTest.diffsOfDistinctCountsEqualSqlAcrossSeveralPasses` and
`RenamedTableTest.upgradeDiscardsOnlyAggregatesThatMayBeWrong`.
