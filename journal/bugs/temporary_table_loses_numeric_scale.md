# `CREATE TEMP TABLE ... AS` dropped numeric(p,s)

**Found by:** testing of earlier fixes.

**Symptom:** Inserted values were not rounded, so a join found no rows.

**Cause:** The binder derives a scale for every expression, so all scales were removed.

**Fix:** `DeclaredTypes` keeps those that come from a column or a cast, for tables and views.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `SessionStateTest.tableFromAQueryKeepsOnlyDeclaredScales`.
