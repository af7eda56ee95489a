# Two references to one WITH query saw different rows

**Found by:** testing of SQL.

**Symptom:** Percentages of the rows of `WITH latest AS (... ORDER BY sale_date DESC LIMIT 10)` added up to 1814.

**Cause:** Each reference bound the query again, and each copy broke ties in its own way. A row subquery was bound once
for each column, and the operand of `BETWEEN` or a simple `CASE` once for each use.

**Fix:** `CommonTable` materializes a query with several references if it has a limit, a window function, `random()` or
an aggregate that depends on the row order. Such a row subquery returns all fields as one array. A stage binds a
repeated operand once.

**What failed on the way:** the first version could drop operators; see `shared_with_query_drops_filters_and_joins`.

**Cost:** Outer conditions and aggregates are not pushed into a materialized query, and the operators that read it run
on one hub.

**Test:** `decomposition/common-tables.sql`, and the `WITH t` cases of `queries.txt` in `PostgresAgreementTest`.
