# cluster up ignored a misnamed site directory

**Found by:** testing of earlier fixes.

**Symptom:** Answers omitted `Site_2` and `site-3`.

**Cause:** Every entry other than `site_<id>` was skipped.

**Fix:** An entry that is named like a site, or a directory with a table's file, is refused.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `LocalClusterFilesTest.refusesMisnamedSiteDirectory`, which fails on the earlier code. The reproduction script passes.
