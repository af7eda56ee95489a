# An answer without rows hid its excluded sites

**Found by:** testing of faults.

**Symptom:** With `exclude` in a user's defaults, a grouped query on an offline store returned no rows. Its `excluded_sites()` column was in no row, and BI tools hide the warning, so the store looked empty.

**Cause:** The rule looked only at the query's columns.

**Fix:** Such a query runs again without an exclusion. In a transaction whose snapshot leaves out sites, it fails with 55000.

**What failed on the way:** Nothing. An error instead of the second run would have refused every empty answer while any store is offline.

**Cost:** A second run of empty answers, only while a site is offline.

**Test:** `AccessControlTest.usersDefaultExcludesNoSiteFromAnAnswerWithoutRows`.
