# A copy kept a partition that was attached only meanwhile

**Found by:** testing of the PostgreSQL source.

**Symptom:** The site had the rows of a detached partition.

**Cause:** COPY reads the current partitions, and the position recorded those of an earlier catalog.

**Fix:** Every COPY selects only the partitions that its catalog lists.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SourcePartitionsTest.copiesNoPartitionThatTheCatalogLacks`, which fails on the earlier code. The reproduction script passes.
