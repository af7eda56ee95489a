# Defining a user named public deleted every grant to PUBLIC

**Found by:** testing of the operator's tools.

**Symptom:** `set-user public` succeeded, and all grants to `PUBLIC` were gone. That user's `GRANT ... TO CURRENT_USER` opened its table to everybody.

**Cause:** `PUBLIC` is stored as that name, and adding or removing a user clears the grants of its name.

**Fix:** The API and the commands refuse the name for a new user. One from an earlier release stays, cannot be named as a role, and its removal leaves the grants. `none` and `pg_*` collide with nothing stored, and stay allowed.

**Test:** `UserIdentityTest.userNamedPublicIsRefusedAndOneOfAnEarlierReleaseLeavesTheGrantsToPublic`.
