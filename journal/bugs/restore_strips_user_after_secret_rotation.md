# A restore took the objects and grants of a user whose secrets had been rotated

**Found by:** testing of the operator's tools.

**Symptom:** After a rotation and a restore of the coordinators and hubs, the user's tables and views belonged to the operator, and its grants and memberships were gone.

**Cause:** The sites reported the revoked secrets, and a user without a valid secret was removed. The confirmation then added a new user. Narrowing a user had the same effect.

**Fix:** Such a user is suspended, and only a revoked [id](../user-identities.md) or a definition that omits it removes it. This also covers a revocation that an offline site reports long after the confirmation: `cluster apply` resumes the user with all it had.

**Cost:** The log, its snapshot and the users file have new fields.

**Test:** `UserIdentityTest.userWhoseSecretsWereRotatedKeepsItsObjectsGrantsAndMemberships`, `UserListTest`.
