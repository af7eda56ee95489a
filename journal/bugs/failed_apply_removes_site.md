# `cluster apply` failed after it had committed the topology

**Found by:** testing of operations.

**Symptom:** A duplicate user name made the command exit with 1, but an omitted site had left the snapshots.

**Cause:** The users were checked only when their file was written.

**Fix:** `apply` and its dry run check the users first. The dry run also lists the nodes that would be added and removed.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `AccessIT.refusedApplyChangesNothing`.
