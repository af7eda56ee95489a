# A restore returned rights that had been taken without REVOKE

**Found by:** testing of the [identities](../user-identities.md).

**Symptom:** A restore undid `NOINHERIT` of a defined user, `OWNER TO`, `SET SCHEMA` to a schema that a grantee may not use, and a `CREATE OR REPLACE VIEW` with a narrower filter.

**Cause:** None of them recorded a revocation that the restored log could match.

**Fix:** A change of owner revokes the ownership, and a restore gives such an object to the operator. A move and another query revoke the affected grants and issue them again, so that the backup's copies are revoked. `NOINHERIT` has [a register](restored_noinherit_user_lacks_memberships.md).

**Cost:** Nothing tells a narrower query from another one, so after a restore every view whose query had changed needs its grants again, as do the views that read it. Each change of an owner other than an operator adds a permanent revocation.

**Test:** `UserIdentityTest.restoredGrantsLackWhatNoInheritAMoveAndAnotherQueryHaveTaken`, `objectWhoseOwnerHadChangedGoesToTheOperator`.
