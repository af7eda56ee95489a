# An unchanged `cluster apply` after a restore made a revoked token valid

**Found by:** testing of the first fix of [restored_cluster_cannot_remove_added_user](restored_cluster_cannot_remove_added_user.md).

**Symptom:** `PUT /v1/users` removed a user after the backup. After the restore, `cluster apply` ran before any site had connected, and the old token worked again.

**Cause:** The unchanged users got a version from the clock, which outranked the sites' record of the removal.

**Fix:** Unchanged users get a new version only if a site grants more, and the reported revocations have been applied. Since then, [permanent revocations](../revocation.md) have replaced this fix.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `RevocationIT`.
