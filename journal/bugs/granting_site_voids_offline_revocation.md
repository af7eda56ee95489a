# After a restore, cluster apply can revive a revoked token

**Found by:** the tester of the last fixes.

**Symptom:** After a backup, `PUT /v1/users` added an analyst and removed the source user of site 2, whom the topology file still listed. Coordinators and hubs were restored while site 2 was offline, and `cluster apply` ran. Site 2 then accepted the revoked token.

**Cause:** The other sites reported the analyst, so the restored users got a new version. That voids every revocation which has not been reported yet. Any change of the users does so; for unchanged users it is a regression of [restored_cluster_cannot_remove_added_user](restored_cluster_cannot_remove_added_user.md).

**Fix:** None; it stays open. That fix was kept, because without it a user whom the file omits keeps writing at connected sites. Here the file must still list the user.

**What failed on the way:** In one attempt, each site stored the digests of the source tokens that it had seen revoked, and omitted those users from later versions. The test below passed. But a source that an operator removed and then added again with its token, through `PUT /v1/users`, stayed locked out of its site, while every node confirmed the change. The attempt was discarded.

A site receives the same thing in both cases: a later version with the old token. Telling them apart needs the version at which each token was granted, in the query log and in the protocol between nodes.

Two other designs were not built. A version just above the reporting site's is also above the offline site's. Withholding the new version until every site has reported lets an omitted user write for as long as any site is offline.

**Cost:** None.

**Test:** `SignedStateRestoreIT.restoredUsersDoNotReviveASourceThatOnlyAnOfflineSiteKnowsAsRemoved` is expected to fail.
