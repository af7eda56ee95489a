# Certificates of a cluster on several machines could not be rotated

**Found by:** the script for an earlier bug, in which a retired key stayed connected.

**Symptom:** In a directory from `cluster configure`, `cluster rotate-certificates` ended with `NoSuchFileException` for `topology.json`. It changed nothing. No release had this bug.

**Cause:** The rotation read `tls.coordinator_names` from the specification, which only a local cluster's directory has.

**Fix:** It reads that setting from each coordinator's `node.json`.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `AccessIT.runningNodesFollowARotationOfTheAuthority` now rotates without the specification.
