# Four expressions differed from PostgreSQL

**Found by:** testing of SQL.

**Symptom:** A percentile array over no values was `{NULL,NULL}`, `real = ANY (numeric[])` compared as `real`,
`json_agg(row_to_json(s))` had newlines, and `smallint >> 1` failed with 42725.

**Cause:** The array was built unconditionally; `ANY` became `IN`, which rounds its list; `row_to_json` was removed
before `json_agg` looked for a whole row; the shifts had no `smallint` overloads.

**Fix:** Each of the four follows PostgreSQL now. So do the type of `min` and `max` of `varchar`, `IN` lists that mix
`char(n)` with other strings, and `#>>` through a repeated key.

**What failed on the way:** nothing.

**Cost:** A percentile array also counts its values.

**Test:** The `percentile_cont`, `json_agg(row_to_json`, `= ANY` and `i2 <<` cases of `PostgresAgreementTest`.
