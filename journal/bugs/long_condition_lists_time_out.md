# Long lists of conditions timed out

**Found by:** testing of SQL.

**Symptom:** `(site_id, id) IN (3,000 pairs)`, or as many `id <> n` joined by `AND`, exceeded 30 s on a few thousand rows. A node kept working after the timeout.

**Cause:** DuckDB's optimizer takes over quadratic time in the terms of an `OR` or an `AND`, and cannot be interrupted. In a join, each comparison also became a grouping key of the fragment.

**Fix:** An `OR` of over 64 terms is written inside `least()`, where the optimizer skips it. `ExclusionLists` merges over 64 exclusions into one such `OR`. A join input with over 128 computed keys is grouped by their columns.

**What failed on the way:** Nested groups of 32 terms inside `CASE WHEN true` were as slow as the flat list.

**Cost:** DuckDB skips no row groups by such a list. Each row is still tested against each term.

**Test:** `PlanShapeTest`: `hidesALongDisjunctionFromTheOptimizer`, `mergesALongListOfExclusions` and `groupsAJoinInputByColumnsInsteadOfManyConditions`. `BoundaryAgreementTest.longDisjunctionKeepsItsNulls`.
