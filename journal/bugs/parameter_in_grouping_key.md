# A parameter in a grouping key failed with 42803

**Found by:** testing of clients.

**Symptom:** `SELECT date_trunc($1, sold_at), sum(amount) ... GROUP BY 1` was refused over the extended protocol, and so
was `ROWS $1 PRECEDING`.

**Cause:** A statement is described with NULL for each parameter. The key folded to a constant, and constants never
matched a key.

**Fix:** A key that folds to a constant is identified by its operations, columns and parameters, and matches if it has a column or a subquery. With several grouping sets, parameter numbers are part of every key's identity. A NULL frame offset is
accepted while describing.

**What failed on the way:** the first version missed keys whose columns are all in a subquery, as a fuzzer showed.

**Cost:** None.

**Test:** `PostgresAgreementTest.parameterTypesAgree`, `groupingKeysWithEqualParameterValuesStayDistinct`, and the
`quantity > NULL` cases of `queries.txt`.
