# A restored coordinator admitted a removed user

**Found by:** testing of earlier fixes.

**Symptom:** The old token read data, and `pending_nodes` was empty.

**Cause:** A node's newer version of the users counted as a confirmation of the log's.

**Fix:** A node replies with its users if they are newer, and the leader logs them. A site's newer users can only remove users, since a store's machine must not grant anything.

**What failed on the way:** The first fix also stopped a restore that lacked only barriers. The hubs now keep a second mark, for the last entry that changed something.

**Cost:** The restore needs `POST /v1/recovery`.

**Test:** `RestoreIT`.

The reproduction passes in a copy that runs `cluster confirm-restore` when the coordinator asks for it, with the same trigger and expected values.
