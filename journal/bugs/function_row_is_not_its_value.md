# The whole row of a scalar function was a record

**Found by:** an observation in testing, confirmed against PostgreSQL 15.

**Symptom:** Over `unnest(ARRAY[1, NULL, 2]) g`, `count(g.*)` was 3 instead of 2, and `to_json(g.*)` was `{"g":1}` instead of `1`.

**Cause:** In PostgreSQL, `g.*` of a function with one result column is that value. Carpool applied the rule only to `g`.

**Fix:** `g.*` resolves to the function's value too.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `BoundaryAgreementTest.wholeRowOfAScalarFunctionIsItsValue`.
