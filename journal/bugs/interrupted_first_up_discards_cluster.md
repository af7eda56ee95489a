# After an interrupted first start, `cluster up` replaced a working cluster

**Found by:** testing of the operator's tools.

**Symptom:** The first `cluster up` was interrupted, but its nodes finished starting and were used. After a schema change and a stop, the same command moved the nodes aside and imported again. Transactions and saved tables were gone.

**Cause:** Only that command marked the directory as started, after its wait.

**Fix:** A cluster also counts as started once a node has recorded a client's transaction, query or change.

**What failed on the way:** Writing the marker before the nodes start was rejected unbuilt, since a start that fails on a wrong schema could then not be repeated.

**Cost:** After a failed first start that was queried, another schema needs a new directory.

**Test:** `LocalClusterFilesTest.clusterThatServedAfterAnInterruptedFirstStartIsNotReplaced` fails without the fix. The reproduction passes.
