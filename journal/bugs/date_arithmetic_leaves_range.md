# `date - 2147483647` gave a date

**Found by:** testing of clients and connectors.

**Symptom:** The result was a date in 5877586 BC, where PostgreSQL fails with 22008.

**Cause:** DuckDB's range of dates is larger than PostgreSQL's.

**Fix:** Unless the number of days is known to be small, the SQL shifts the result to each end of DuckDB's range and back, so that it overflows exactly where PostgreSQL's does.

**What failed on the way:** A `CASE` with `error()` repeats its operand, which is exponential in a chain of additions.

**Cost:** Four more additions for each such value.

**Test:** The last line of `queries.txt`, which `PostgresAgreementTest` runs.
