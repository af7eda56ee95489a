# A crash during the removal of a coordinator left a local cluster without a majority

**Found by:** testing of operations, in 3 of 3 runs.

**Symptom:** All nodes were killed while `remove-node` waited for one of two coordinators to stop voting. `cluster up` then failed, and no cluster command could start that node.

**Cause:** The node leaves `cluster.json` when the topology is committed, and `cluster up` started only the nodes of that file.

**Fix:** Its directory has a `leaving.marker` until the removal is complete. `cluster up` also starts such a node, and stops it once it no longer votes.

**What failed on the way:** Keeping it in `cluster.json` was rejected, since clients and every other command take that file's nodes for members. The first fix failed its test once in CI: the new coordinator heard the hubs before the leaving one, reported a lost log, and `cluster up` gave up. It now keeps waiting while it starts a leaving coordinator.

**Cost:** After a removal by `cluster apply`, the next `cluster up` starts the node once more. A removal that an earlier release began has no marker.

**Test:** `RestoreIT.startCompletesTheRemovalOfACoordinatorThatStillVotes`.
