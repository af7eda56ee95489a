# `cluster apply` without users.json locked the operator out

**Found by:** testing of operations.

**Symptom:** The command failed with 401 after it had written new secrets to `cluster.json`.

**Cause:** A missing `users.json` was read as empty, and a missing authority was created anew.

**Fix:** In a directory that has `cluster.json`, a missing `users.json` is an error. Commands that change nodes check for it and for the authority before they commit anything.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `AccessIT.refusedApplyChangesNothing`.
