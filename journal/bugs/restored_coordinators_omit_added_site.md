# Restored coordinators silently omitted an added site

**Found by:** testing of earlier fixes.

**Symptom:** Fresh answers lacked the rows of a running site.

**Cause:** Nothing compared the log's membership with the hubs' newer topology.

**Fix:** The hubs' commit mark stops the restored coordinators until an operator accepts the loss. Every coordinator learns the hubs' topology and catalog with the commit mark. The leader logs any that is newer than the log's, and commits no answer until it has. If the hubs were restored too, a site with a later topology than theirs is added again when it connects.

**What failed on the way:** The first fix also stopped a restore that lacked only barriers. The hubs now keep a second mark, for the last entry that changed something.

**Cost:** The restore needs `POST /v1/recovery`.

**Test:** `RestoreIT`.

The reproduction passes in a copy that runs `cluster confirm-restore` when the coordinator asks for it, with the same trigger and expected values.
