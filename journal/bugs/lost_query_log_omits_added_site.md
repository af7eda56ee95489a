# A replaced coordinator silently omitted the added sites

**Found by:** testing of operations.

**Symptom:** Fresh answers lacked the rows of a running site.

**Cause:** The first membership of an empty log came from `node.json`, with a version that replaced the hubs' topology.

**Fix:** The first membership is the newest topology of the node and the hubs. Every coordinator learns the hubs' topology and catalog with the commit mark. The leader logs any that is newer than the log's, and commits no answer until it has.

**What failed on the way:** nothing.

**Cost:** The first membership waits for a hub, and the lost log needs `POST /v1/recovery`.

**Test:** `RestoreIT`.

The reproduction passes in a copy that runs `cluster confirm-restore` when the coordinator asks for it, with the same trigger and expected values.
