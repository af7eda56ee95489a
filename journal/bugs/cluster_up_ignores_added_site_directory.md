# A restart ignored an added site directory

**Found by:** testing of operations.

**Symptom:** `cluster up --data` reported a ready cluster without site 3.

**Cause:** It checked only the existing sites' directories.

**Fix:** It refuses a directory of an unknown site, and names `add-site`.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `LocalClusterFilesTest.restartRefusesAddedSiteDirectory`, which fails on the earlier code. The reproduction script passes.
