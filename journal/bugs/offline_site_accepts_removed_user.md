# A site that is cut off accepts a removed user

**Found by:** the records tester.

**Symptom:** A source user that was removed while its site reached no hub still committed a transaction there.

**Cause:** Users reach a site only through a hub.

**Fix:** Partial. An operator can now remove a user at the site itself, with `DELETE /v1/users/{name}`. The rest has no fix while sites write offline: a site that receives no message cannot tell a cluster that has removed the user from one that has not, so it would have to refuse every till.

**What failed on the way:** nothing.

**Cost:** The bug stays open for a removal that is made only at the coordinators.

**Test:** `HttpServerTest.operatorRemovesAUserAtTheSiteItself`. `AccessIT.offlineSiteRefusesARemovedUser` is expected to fail.
