# A restored cluster could not remove a user that was added since the backup

**Found by:** the operator's tools tester.

**Symptom:** After coordinators and hubs were restored, `cluster apply` without the user succeeded, but connected sites still accepted its token.

**Cause:** The requested users equalled the restored ones, so the log kept its version, which was below that of the sites.

**Fix:** A coordinator commits equal users too if their version precedes its own start.

**What failed on the way:** Nothing.

**Cost:** The first `cluster apply` after a coordinator's restart sends the users to every node again.

**Test:** `SignedStateRestoreIT.removedSiteStaysRemovedAndAnAddedUserCanBeRemoved`.
