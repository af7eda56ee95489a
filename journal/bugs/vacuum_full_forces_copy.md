# VACUUM FULL caused a new copy with empty hash partitions

**Found by:** testing of the PostgreSQL source.

**Symptom:** All tables were copied again.

**Cause:** An empty leaf with a new file looks truncated, and the site cannot evaluate a hash bound.

**Fix:** If the set of partitions is unchanged, the repair keeps whole subtrees whose bounds it can evaluate, and reads the other leaves.

**What failed on the way:** nothing.

**Cost:** The hash siblings of an empty leaf are read again.

**Test:** `SourcePartitionsTest.readsNoRowsAfterVacuumFullOfEmptyHashPartitions`, which fails on the earlier code. The reproduction script passes.
