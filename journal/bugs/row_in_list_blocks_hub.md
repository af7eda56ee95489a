# A long list of row values blocked the hubs

**Found by:** testing of clients.

**Symptom:** `WHERE (site_id, receipt_id) IN (...)` with 6,000 pairs timed out. Hubs with two processors were then unreachable for over a minute.

**Cause:** Before DuckDB evaluates a fragment, the hub groups the rows by the operands of the unsupported expressions. Here those were 6,000 keys. Matching the fragment with them took quadratic time on a virtual thread, which nothing preempts or cancels.

**Fix:** With more than 64 operands, the hub groups by their columns.

**What failed on the way:** Nothing.

**Cost:** Such a fragment can have more cells, or is read row by row.

**Test:** `FragmentEvaluatorTest.longListOfRowValuesIsGroupedByItsColumns`.
