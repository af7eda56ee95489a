# A condition on a granted view's computed column failed on hidden rows

**Found by:** testing of [the earlier fix](granted_view_reveals_hidden_rows.md).

**Symptom:** A view had the column `amount::float8 / quantity`, and a hidden row had the quantity 0. `WHERE unit_price > 3` failed with 22012, and further conditions revealed that row's other values.

**Cause:** The comparison is total, so the barrier was removed. A rewrite then replaced the column by its definition, below the view's join.

**Fix:** A use of a view's column counts as the expression that defines it, also through subqueries, groupings and set operations.

**What failed on the way:** The earlier fix examined only the reader's own calls.

**Cost:** A query that uses such a column computes the view's rows first.

**Test:** `SecurityBarriersTest.conditionOnAViewColumnThatCanFailStaysAboveTheBarrier` fails without the fix. The reproduction passes.
