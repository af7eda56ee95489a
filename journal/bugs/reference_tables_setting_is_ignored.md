# A topology file's setting reference_tables was ignored

**Found by:** testing of operations.

**Symptom:** The table became an empty site table.

**Cause:** Only the field of that name was read.

**Fix:** The setting adds to the field.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `LocalClusterFilesTest.topologyFileTakesReferenceTablesFromItsSettings`, which fails on the earlier code. The reproduction script passes.
