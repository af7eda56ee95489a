# A temporary table from a query had other type modifiers than in PostgreSQL

**Found by:** testing of clients.

**Symptom:** After `CREATE TEMP TABLE ... AS`, inserts were not rounded in a column from `coalesce`, `nullif`, a scalar subquery, `ARRAY[]` or a cast to `timestamp(0)`. `max` and `lag` of a `char(4)` kept the length. `INSERT ... VALUES ('new'::state)` failed with 42704.

**Cause:** `DeclaredTypes` followed only the numeric scales of columns and casts. `ConstantRows` bound values without the catalog's enums.

**Fix:** `DeclaredTypes` follows all type modifiers, through conditionals, arrays, subqueries, groupings, set operations and `WITH` queries. Aggregates and window functions drop them. A cast applies modifiers to array elements. A row that names an unknown type runs as a query.

**What failed on the way:** Nothing.

**Cost:** A stored column of a view or a temporary table has a new, optional field for its time precision.

**Test:** The `tableFromAQuery` tests and `arrayColumnChecksTheLengthOfItsElements` of `SessionStateTest`, `BoundaryAgreementTest.castAppliesModifiersToArrayElements` and `ConstantRowsTest`.
