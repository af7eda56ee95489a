# A restored cluster could not remove a user that was added since the backup

**Found by:** testing of the operator's tools.

**Symptom:** After coordinators and hubs were restored, `cluster apply` without the user succeeded, but connected sites still accepted its token.

**Cause:** The requested users equalled the restored ones, so the log kept its version, which was below that of the sites.

**Fix:** A coordinator commits equal users too, above the highest signed version that a site has reported.

**What failed on the way:** Committing them after every restart [made a revoked token valid](unchanged_apply_revives_removed_user.md).

**Cost:** A hub's reply has a new field. If every such site is offline, `cluster apply` lists them as pending, and must run again once one has connected.

**Test:** `RevocationIT`.
