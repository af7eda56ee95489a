# A restore kept access that the sites knew to be revoked

**Found by:** testing of the core.

**Symptom:** After coordinators and hubs were restored, an analyst read a revoked table, and a removed source could write again.

**Cause:** A site's view lacked `tables`. Also, each hub derived the next version of the users by itself, so two hubs gave one version different contents.

**Fix:** The view includes `tables`. Hubs pass on the sites' signed views, and only the leader derives a version from them. Since then, [permanent revocations](../revocation.md) have replaced this fix.

**What failed on the way:** Nothing.

**Cost:** Sites store the table and column names of limited users.

**Test:** `UserListTest.restoredListLosesOnlyUsersWhoseRightsWereReduced` and `RevocationIT`. Only the reproduction covers several hubs.
