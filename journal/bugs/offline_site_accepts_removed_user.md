# A site that is cut off accepts a removed user

**Found by:** testing of the documented claims.

**Symptom:** A source user that was removed while its site reached no hub still committed a transaction there.

**Cause:** Users reach a site only through a hub.

**Fix:** Partial. An operator can now remove a user at the site itself, with `DELETE /v1/users/{name}`. A hub also sends its users as soon as a site connects. Before, it waited for a coordinator's call, so a connected site kept the user while no coordinator ran.

The rest has no fix while sites write offline. Take two runs in which a site receives no message from time t on, and the user is removed after t in only one. The site has the same state and inputs in both, so it answers the user's transaction alike. It must accept it in the run without the removal, at any time after t, and therefore accepts it in the other. A lease would refuse it in both. Undoing the transaction later would lose an acknowledged write. The cluster can only report that the removal is incomplete, and `remove-user` names the site.

That remainder is now a documented limit with two bounds. The local lockout is [permanent](../revocation.md); it used to end at any later version of the users. And the site audits the commits of a token when it learns of its revocation.

**What failed on the way:** nothing.

**Cost:** Each commit appends a line to a file, without an fsync.

**Test:** `HttpServerTest.operatorRemovesAUserAtTheSiteItself`, `CommitAuditTest`, `AccessIT.hubTellsAReturningSiteOfARemovalWhileNoCoordinatorRuns` and `AccessIT.offlineSiteAcceptsARemovedSourceUntilItReconnectsAndThenAuditsItsCommits`.
