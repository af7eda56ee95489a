# A grant covered a later table or column of its name

**Found by:** a review of the documented limits (S8).

**Symptom:** After a schema change had dropped a name and another had added it, the old grant opened the new data. In between, it could not be revoked.

**Cause:** Grants on site and reference tables are stored by name, and nothing removed them.

**Fix:** Each schema change revokes the grants on names that the catalog lacks, before and after it commits. That also covers a crash in between, and the grants that an earlier release left. The `tables` of a defined user stay as its definition states them.

**Cost:** A table that is dropped and added again needs its grants again, as in PostgreSQL.

**Test:** `RoleBoundariesTest.grantEndsWithItsTableOrColumn`.
