# An interrupted remove-user or rotation could not be repeated

**Found by:** testing of the operator's tools.

**Symptom:** A `remove-user` that ended before it wrote `topology.json` then failed with "no user named", and the next `apply` defined the user again. Two interrupted steps of the operator's rotation left a revoked token in `cluster.json`.

**Cause:** The removal looked for the user only in the cluster and in `users.json`. The rotation wrote `cluster.json` only after each commit.

**Fix:** The removal also looks in `topology.json`, and `--finish` writes `cluster.json` before it revokes. `cluster apply` now takes the lock of the other commands, so that it cannot overwrite their secrets; that race was only read, and has no test.

**Test:** `AccessIT.interruptedCommandsOnUsersCanBeRepeated`.
