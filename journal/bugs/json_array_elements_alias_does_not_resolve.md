# The alias of jsonb_array_elements did not name the element

**Found by:** testing of SQL.

**Symptom:** `SELECT variant ->> 'size' FROM products, jsonb_array_elements(variants) AS variant` failed with 42703.

**Cause:** Only the column name `value` resolved.

**Fix:** The alias of any function with one column names its value, unless a column has that name.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** The `json_array_elements(body::json)` and `n(x)` cases of `queries.txt` in `PostgresAgreementTest`.
