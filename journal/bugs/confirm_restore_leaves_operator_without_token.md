# confirm-restore left the operator with a revoked token

**Found by:** testing of the operator's tools.

**Symptom:** With a restored `users.json` and intact hubs, no command could sign in after the confirmation. A confirmation that was killed after its commit had the same effect (repeated_confirm_restore_locks_out_operator).

**Cause:** The file took over the cluster's newer verifiers, but kept its own token and password.

**Fix:** The confirmation starts a rotation for each user whose token the cluster does not accept. The cluster's secrets stay valid until that is finished, since tills may be using them.

**Test:** `RevocationIT.restoredDirectoryLocksOutNeitherTheOperatorNorAnAddedSite`.
