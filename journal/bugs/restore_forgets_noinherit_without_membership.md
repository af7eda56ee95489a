# A restore forgets the NOINHERIT of a defined user without a membership

**Found by:** reading the fix of [restored_noinherit_user_lacks_memberships](restored_noinherit_user_lacks_memberships.md). It was so before that fix too.

**Symptom:** A defined user has no membership in the backup, and becomes `NOINHERIT` later. After the restore, it inherits a role that an operator then grants it.

**Cause:** The register is keyed by the user's name, so it applies only to members, whose grants reset the register of a removed namesake.

**Fix:** Open, and not attempted. The key needs the user's id, which neither `RoleEditor` nor `RestoredRights` has.

**Test:** `UserIdentityTest.restoredUserWithoutAMembershipKeepsALaterNoInherit` is expected to fail.
