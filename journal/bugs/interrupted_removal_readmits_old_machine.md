# After an interrupted removal, the removed machine could join again

**Found by:** testing of the operator's commands under SIGKILL.

**Symptom:** `cluster apply` was killed just after it had removed a site. When the id was added again, the old machine connected with its old certificate.

**Cause:** The command recorded the certificate's date after its commit, and its repetition found no removed node.

**Fix:** It is recorded before the commit, also by `remove-node` and `confirm-restore`. The record has no effect while the node is a member.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `RestoreIT.removedSiteStaysRefusedWhenItsIdReturns`.
