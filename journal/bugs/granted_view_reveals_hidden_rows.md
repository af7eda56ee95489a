# A granted view's reader computed hidden rows from errors

**Found by:** testing of saved tables and roles.

**Symptom:** A view filtered by a join with a saved table. `round(1.5, CASE WHEN <condition> THEN -2147483647 ELSE 1 END)` failed exactly if a hidden row satisfied the condition, so 16 queries gave a hidden amount. 21 date expressions did the same.

**Cause:** The barrier above the view was removed unless a call was marked as fallible. That mark decides what may run at the sites, and ignores the ends of the calendar. For `round` it was simply wrong.

**Fix:** Only the calls in `TotalCalls` pass a view's barrier, and only as native SQL. `round` and `trunc` are fallible unless their scale is a small constant.

**What failed on the way:** Marking every such call as fallible was rejected unbuilt, since no query in a zone other than UTC could then be aggregated at the sites.
For the same reason a limit on sites keeps the earlier rule: it selects the sites before any row is read.

**Cost:** A reader's query with another expression, such as `lower` or a date in a zone other than UTC, computes the view's rows first, and transfers more.

**Test:** `SecurityBarriersTest` evaluates every listed call on extreme values, and fails without the fix. The reproduction passes.
