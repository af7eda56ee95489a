# A late operand of AND or OR failed on rows that an earlier one had decided

**Found by:** random queries against PostgreSQL 15.

**Symptom:** `... OR k = 0 OR 4 / k = 2` failed with 22012 after 31 other conditions. PostgreSQL answered.

**Cause:** DuckDB does not short-circuit. Each guard repeats the earlier operands, so only the first 32 operands had one.

**Fix:** The later operands that can fail share one `CASE`, of linear size.

**What failed on the way:** The first fix limited only the number of operands. A later test showed that 800 large ones then exceeded the size limit.

**Cost:** Such a list is evaluated up to twice. A list of over 1,000 expression nodes keeps the earlier behaviour, since doubling it could exceed the size limit of an expression.

**Test:** `BoundaryAgreementTest.longConditionListKeepsItsGuards`. `BoundaryAgreementTest.conditionListOfOver1000NodesKeepsItsGuards` is expected to fail.
