# After a restore, a user with a later NOINHERIT lacked its memberships

**Found by:** testing of the [identities](../user-identities.md).

**Symptom:** A defined user became `NOINHERIT` after the backup. After the restore, its `SET ROLE` failed, although both clusters had allowed it.

**Cause:** A backup may have no attributes of a defined user, and so no serial that a register could name. `NOINHERIT` therefore revoked the memberships and granted them again.

**Fix:** The user's name has a register, and a restore applies it to a member of a role. A grant of a membership resets the register of a removed namesake.

**What failed on the way:** A register for each membership was rejected, since it would add a permanent entry for each.

**Cost:** One permanent entry for each such user. A `NOINHERIT` of an earlier build still takes the memberships.

**Test:** `UserIdentityTest.restoredUserWithALaterNoInheritKeepsItsMembershipsAndGrants`, which failed before.
