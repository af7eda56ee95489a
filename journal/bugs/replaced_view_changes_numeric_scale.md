# `CREATE OR REPLACE VIEW` changed a column's scale

**Found by:** testing of clients.

**Symptom:** A column went from `numeric(8,2)` to `numeric(8,0)`, which PostgreSQL refuses.

**Cause:** Views stored no scales, and only type names were compared.

**Fix:** A declared precision and scale must stay.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `SessionStateTest.replacedViewKeepsItsScale`.
