# After a restore, a later user of a name had the removed user's rights

**Found by:** testing of the operator's tools.

**Symptom:** With restored coordinators and intact hubs, a user that had been added under a removed one's name read its tables, roles and results.

**Cause:** The log adopted the hubs' users in one step, and compared them by name.

**Fix:** It compares [ids](../user-identities.md). Entries of earlier releases still replay by name.

**Test:** `UserIdentityTest.laterUserOfARemovedUsersNameGetsNothingOfIt`.
