# Privilege functions were true for hidden tables and columns

**Found by:** testing of the documented claims.

**Symptom:** `has_table_privilege`, `has_any_column_privilege` and `has_column_privilege` were true for objects that the
user cannot read.

**Cause:** They looked only at the name of the privilege.

**Fix:** They also look the object up in the user's catalog, and are false if it is absent. For another user they are
NULL.

**What failed on the way:** nothing.

**Cost:** One subquery for each call.

**Test:** `CatalogDatabaseTest.privilegeFunctionsFollowTheVisibleSchema`.
