# A large hub needed more mappings than Linux allows

**Found by:** a review of the design. It was not reproduced on a cluster.

**Symptom:** A hub that holds all rows of 32 full-size stores has about 176,000 segments, and Linux allows a process 65,530 mappings by default.

**Cause:** Each segment of at least 256 KiB had its own mapped file.

**Fix:** Once a site has more than its share of 16,384 files below 64 MiB, the hub merges its smallest ones, up to 128 MiB each second. A manifest names no file, so the format is unchanged.
Reading without a mapping would need an open descriptor for each file, whose limit is lower. Asking for a higher limit would leave the default unsafe.

**What failed on the way:** nothing.

**Cost:** A large hub writes its segments once or twice more. Up to half of a merged file can be unused before it is rewritten. Beyond about 3 TB on one hub, the large files alone reach the limit.

**Test:** `SiteFilesTest.filesBeyondTheShareOfASiteAreMergedAndRestored`.
