# A restore returned rights that had been taken without REVOKE

**Found by:** testing of the [identities](../user-identities.md).

**Symptom:** A restore undid `NOINHERIT` of a defined user, `OWNER TO`, and `SET SCHEMA` to a schema that a grantee may not use.

**Cause:** None of them recorded a revocation that the restored log could match.

**Fix:** `NOINHERIT` and `SET SCHEMA` revoke the affected grants and issue them again, so the backup's copies are revoked. A change of owner revokes the ownership, and a restore gives such an object to the operator.

**What failed on the way:** The same report has a view whose `CREATE OR REPLACE` narrowed its filter. That stays: nothing tells a narrower query from another one, both clusters had the grant, and revoking it would take the grants of every replaced view. Like deleted rows, the old query returns with the backup.

**Cost:** After a restore, that defined user also lacks the memberships that it could still set. Each change of an owner other than an operator adds a permanent revocation.

**Test:** `UserIdentityTest.restoredGrantsLackWhatNoInheritAndAMoveHaveTaken`, `objectWhoseOwnerHadChangedGoesToTheOperator`.
