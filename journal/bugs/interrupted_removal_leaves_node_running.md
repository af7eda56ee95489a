# An interrupted `remove-node` left a process that `cluster down` did not stop

**Found by:** testing of the operator's tools.

**Symptom:** The removed site outlived `cluster down`, with its data directory open.

**Cause:** The command drops the node from `cluster.json` before it stops it, and `cluster down` knew only the process ids in that file.

**Fix:** `cluster down` also stops every node whose configuration file lies in the cluster's directory.

**What failed on the way:** Matching only the file's path was rejected unbuilt, since it would also end an editor.

**Cost:** One scan of the process table.

**Test:** `LocalClusterFilesTest.stopEndsANodeThatTheClusterFileNoLongerLists` fails without the fix. The reproduction passes.
