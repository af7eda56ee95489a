# A large hub needed more mappings than Linux allows

**Found by:** a review of the design. It was not reproduced on a cluster.

**Symptom:** A hub that holds all rows of 32 full-size stores has about 176,000 segments, and Linux allows a process 65,530 mappings by default.

**Cause:** Each segment of at least 256 KiB had its own mapped file.

**Fix:** Once a site has more than its share of 16,384 files below 64 MiB, the hub merges its smallest ones, up to 128 MiB each second. A manifest names no file, so the format is unchanged.
Reading without a mapping would need an open descriptor for each file, whose limit is lower. Asking for a higher limit would leave the default unsafe.

**What failed on the way:** nothing.

**Cost:** A large hub writes its segments once or twice more. Up to half of a merged file can be unused before it is rewritten. Beyond about 3 TB on one hub, the large files alone reach the limit.

**On real processes:** 100,000 segments of the real size take over 25 GB, so a build with scaled constants ran instead: segments of 20 rows, each in its own mapped file, and a collection after 1 MiB of deleted files.
One hub of 1 GiB held 105,600 segments of twelve sites under `vm.max_map_count=65530`. It had 13,557 mappings, and at most 24,250. After a kill, it answered correctly within 10 s, without a transfer.
The first copy took 252 s on a busy machine: adding a segment visits all others of its site.

**Test:** `SiteFilesTest.filesBeyondTheShareOfASiteAreMergedAndRestored`.
