# The JSON of an unmatched outer join row was an object

**Found by:** testing of SQL.

**Symptom:** `to_jsonb(s)` after a `LEFT JOIN` without a match gave an object of nulls instead of NULL.

**Cause:** The object was built from the columns above the join, which cannot tell a missing row from a row of NULLs.

**Fix:** Each field of a nullable join input has a row marker: a primary key column, or a constant that is added below
the join. The JSON is NULL where the marker is.

**What failed on the way:** nothing.

**Cost:** None. An unused marker is pruned.

**Test:** The `to_json(s)` and `json_agg(o` cases of `queries.txt` in `PostgresAgreementTest`.
