# An untyped parameter got another type than in PostgreSQL

**Found by:** testing of clients.

**Symptom:** With `$1::timestamp` in the select list and `$1::date` in `WHERE`, `$1` was a date and lost its time.

**Cause:** The first bound use decides the type, and clauses were bound in the order of evaluation.

**Fix:** Clauses are bound in PostgreSQL's order. `WITH` queries are bound where they are declared. If a grouping key
has an untyped parameter, the clauses that precede `GROUP BY` in that order are bound once before it.

**What failed on the way:** nothing.

**Cost:** Such a grouped query is bound twice.

**Test:** `PostgresAgreementTest.parameterTypesAgree`.
