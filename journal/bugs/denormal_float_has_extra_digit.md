# The smallest floats printed with an extra digit

**Found by:** testing of SQL.

**Symptom:** `1e-45::real` printed as `1.4e-45`, and `5e-324` as `4.9e-324`.

**Cause:** Java's shortest form has at least two digits.

**Fix:** `FloatText` uses one digit if that identifies the value.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `PostgresAgreementTest`, with the denormal values in `queries.txt`.
