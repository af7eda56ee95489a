# Cluster files were empty after a power loss

**Found by:** testing of durability.

**Symptom:** `ca.pem` and `schema.sql` had 0 bytes.

**Cause:** They and two markers were written without synchronization.

**Fix:** They are replaced through `DurableFiles`.

**What failed on the way:** nothing.

**Cost:** A few more synchronizations for each node.

**Test:** `LocalClusterFilesTest.writesFilesByDurableReplacement`, which fails on the earlier code. The reproduction script passes.
