# cluster up could not repeat a failed first start

**Found by:** testing of operations.

**Symptom:** The second attempt found no leader.

**Cause:** It chose new ports, and kept a query log with the old ones.

**Fix:** With the same schema and nodes, it keeps the ports and the finished imports. Otherwise it moves the old nodes aside.

**What failed on the way:** nothing.

**Cost:** The operator deletes `unfinished-*`.

**Test:** `LocalClusterFilesTest.repeatedFirstStartKeepsPortsAndImports` and `repeatedFirstStartWithOtherInputsGetsEmptyNodes`, which fails on the earlier code. The reproduction script passes.
