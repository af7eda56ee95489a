# A recovery with import erases a site that has no files

**Found by:** testing of operations

**Symptom:** At a site without an import directory, the recovery that `/health` offers returned 200 and deleted the
restored rows.

**Cause:** No files counted as empty tables.

**Fix:** The recovery gets 409 if there is no file, and the site has rows or had imported ones.

**What failed on the way:** Nothing.

**Cost:** Emptying a site on purpose needs a CSV file with only a header.

**Test:** `SiteNodeTest.refusesToRecoverFromAnEmptyImportDirectory`.
