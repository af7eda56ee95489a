# A new role read the history of a dropped role of its name

**Found by:** testing of the fix of [revoke_affects_unrelated_access](revoke_affects_unrelated_access.md), which caused it.

**Symptom:** After `SET ROLE`, `carpool.queries` showed the queries that the same user had run with an earlier role of that name.

**Cause:** The history began with the user, and no longer with its last loss of a membership.

**Fix:** After `SET ROLE`, it begins no earlier than that role.

**Test:** `RoleBoundariesTest.laterRoleOfANameSeesNoQueryOfTheDroppedOne`.
