# After a restore, cluster apply can revive a revoked token

**Found by:** the tester of the last fixes.

**Symptom:** After a backup, `PUT /v1/users` added an analyst and removed the source user of site 2, whom the topology file still listed. Coordinators and hubs were restored while site 2 was offline, and `cluster apply` ran. Site 2 then accepted the revoked token.

**Cause:** The other sites reported the analyst, so the restored users got a new version. That voids every revocation which has not been reported yet. Any change of the users does so; for unchanged users it is a regression of [restored_cluster_cannot_remove_added_user](restored_cluster_cannot_remove_added_user.md).

**Fix:** None; it stays open. That fix was kept, because without it a user whom the file omits keeps writing at connected sites. Here the file must still list the user.

**What failed on the way:** Nothing was built. A version just above the reporting site's is also above the offline site's. A fix that is left to try is for each site to keep the digests of the tokens that it has seen revoked.

**Cost:** None.

**Test:** `SignedStateRestoreIT.restoredUsersDoNotReviveASourceThatOnlyAnOfflineSiteKnowsAsRemoved` is expected to fail.
