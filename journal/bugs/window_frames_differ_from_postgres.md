# Window frames and arguments differed from PostgreSQL

**Found by:** testing of SQL.

**Symptom:** A count over `1 PRECEDING AND 3 PRECEDING` was negative, `first_value` without `ORDER BY` ignored its
frame, `ntile` read its argument on every row, and `nth_value` accepted 0 from a column.

**Cause:** The calls went to DuckDB unchanged.

**Fix:** A frame that ends before its start is replaced by one that DuckDB evaluates as empty; with `RANGE`, a row with
a NULL or infinite key gets its peers. `first_value` with a frame is `nth_value(x, 1)`. A variable `ntile` is computed
from row numbers. Arguments are checked on each row.

**What failed on the way:** nothing.

**Cost:** An inverted `RANGE` frame is evaluated twice.

**Test:** The `WINDOW w`, `first_value(n)` and `ntile(quantity + 1)` cases of `queries.txt` in `PostgresAgreementTest`.
