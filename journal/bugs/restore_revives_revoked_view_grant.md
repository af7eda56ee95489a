# A restore brought back the grants of a dropped view

**Found by:** testing of the operator's tools.

**Symptom:** A view was rebuilt or dropped after the backup. After the restore, its former reader read it again, also after an explicit `REVOKE`.

**Cause:** A drop removed the grants in the state machine, which records no revocation.

**Fix:** The transaction that drops a view, table or schema revokes its grants. Grants use [slots](../user-identities.md#grants), so that rebuilding does not grow the revocations.

**Cost:** Dropping a granted object sends each site its users again, as `REVOKE` does. After a restore, a view that was rebuilt since the backup needs its grants again.

**Test:** `UserIdentityTest.dropRevokesItsObjectsGrantsWithoutGrowingTheRevocations`.
