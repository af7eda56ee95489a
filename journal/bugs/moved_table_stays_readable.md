# Results stayed readable after SET SCHEMA took their table away

**Found by:** testing of the features for data teams.

**Symptom:** A grantee could still read cursors and results of a table that had moved to a schema without `USAGE`.

**Cause:** Only a revoked grant or a relation's new owner closed results.

**Fix:** Each read of a result checks that its roles can use the present schema of each relation, which also covers a schema's new owner. The results of a table that is then dropped were listed as readable again. They are not: since [a drop revokes its grants](restore_revives_revoked_view_grant.md), it closes its grantees' results.

**Test:** `SavedTableSnapshotTest.cursorEndsWhenItsTableMovesToASchemaWithoutUsage`, and `UserIdentityTest.resultOfAMovedTableStaysClosedAfterItsDrop`, which needed no fix.
