# One user's LDAP error stopped the refresh of all users

**Found by:** testing of the features for data teams.

**Symptom:** After one user had joined more groups than the directory's size limit, nobody lost a role or a session any more, and that user could not sign in.

**Cause:** The refresh read all users in one call, and dropped every result at the first error. It listed all groups of a user, also those without a role.

**Fix:** `LdapRefresher` reads each user by itself, and reconnects after an error that may have broken the connection. A search that a working directory refuses ends that user's access. Past the size limit, each mapped group is tested by a search of its own entry.

**What failed on the way:** Paging was not used, since OpenLDAP by default applies the limit to the sum of the pages.

**Cost:** One search for each mapped group, for each user past the limit and each refresh.

**Test:** `LdapTest.userInMoreGroupsThanTheSizeLimitKeepsItsRoleAndBlocksNoRefresh`, `LdapRefresherTest`.
