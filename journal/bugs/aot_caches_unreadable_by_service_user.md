# The service user could not read the AOT caches

**Found by:** testing of operations.

**Symptom:** Nodes logged errors, and started without their caches.

**Cause:** The training nodes write private files.

**Fix:** The caches get mode 0644, and their directory 0755.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `LocalClusterFilesTest.installsAotCacheForAllUsers`, which uses a new method and so was not run on the earlier code. The reproduction script passes.
