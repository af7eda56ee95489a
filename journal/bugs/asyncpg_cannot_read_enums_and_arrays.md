# asyncpg could not use enums or integer arrays

**Found by:** testing of the documented claims.

**Symptom:** asyncpg raised `RecursionError` for a query with an enum, an `integer[]` or a list parameter.

**Cause:** The catalog treats `oid` as `integer`, so asyncpg's type lookup was itself described with `integer[]`, which
it had to look up first.

**Fix:** A parameter written as `$n::oid[]`, and the integer arrays that its query returns, are described as `oid[]`.

**What failed on the way:** nothing.

**Cost:** Other catalog queries still describe `oid` as `integer`.

**Test:** `CatalogDatabaseTest.typeLookupHasOnlyOidArrays`.
