# DISTINCT ON kept one row of a set-returning function

**Found by:** testing of SQL.

**Symptom:** `SELECT DISTINCT ON (site_id) site_id, unnest(tags) ... ORDER BY ...` returned one tag for each site. A
plain `ORDER BY` could shuffle the elements of an array.

**Cause:** The functions were expanded before `DISTINCT ON` and the sort.

**Fix:** Unless a key depends on them, they are expanded after `DISTINCT ON`. The number of the input row and the
ordinality break the ties of the sort.

**What failed on the way:** nothing.

**Cost:** One more window operator in such queries.

**Test:** The `DISTINCT ON` and `generate_series(quantity * 700` cases of `queries.txt` in `PostgresAgreementTest`.
