# A repeated confirmation revoked the secrets that clients used

**Found by:** testing of the operator's commands under SIGKILL.

**Symptom:** `confirm-restore` was killed after its commit, and repeated. A store's writers then got 401.

**Cause:** The first run gave a user new secrets that it never stored. The second rotated again, and kept those instead of the live ones.

**Fix:** The new secrets are written to `users.json` before the commit.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `UserFileTest.repeatedConfirmationKeepsTheLiveSecretsAfterALostReply`.
