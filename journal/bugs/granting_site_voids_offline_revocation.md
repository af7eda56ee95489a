# After a restore, cluster apply can revive a revoked token

**Found by:** testing of the last fixes.

**Symptom:** After a backup, `PUT /v1/users` added an analyst and removed the source user of site 2, whom the topology file still listed. Coordinators and hubs were restored while site 2 was offline, and `cluster apply` ran. Site 2 then accepted the revoked token.

**Cause:** The other sites reported the analyst, so the restored users got a new version. That voids every revocation which has not been reported yet. Any change of the users does so; for unchanged users it is a regression of [restored_cluster_cannot_remove_added_user](restored_cluster_cannot_remove_added_user.md).

**Fix:** Nodes keep [permanent revocations](../revocation.md), which merge by union whatever the versions are. `PUT /v1/users` refuses a revoked secret, which the discarded attempt below lacked.

**What failed on the way:** In one attempt, each site stored the digests of the source tokens that it had seen revoked, and omitted those users from later versions. The test below passed. But a source that an operator removed and then added again with its token, through `PUT /v1/users`, stayed locked out of its site, while every node confirmed the change. The attempt was discarded.

A site receives the same thing in both cases: a later version with the old token. The fix forbids the second case.

Two other designs were not built. A version just above the reporting site's is also above the offline site's. Withholding the new version until every site has reported lets an omitted user write for as long as any site is offline.

**Cost:** A returning user needs new secrets. Restored nodes accept the token until a site that knows of its revocation connects, which is a documented limit.

**Test:** `RevocationIT` and `SiteUsersTest`. The earlier test, which was expected to fail, passed with the fix, and `RevocationIT` replaces it.
