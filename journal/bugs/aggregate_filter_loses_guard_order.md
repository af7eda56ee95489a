# An aggregate's FILTER evaluated a division before its guard

**Found by:** testing of clients, against PostgreSQL 15.

**Symptom:** `count(*) FILTER (WHERE abs(q) > 0 AND amount / q > 1)` failed with 22012. The same condition in `WHERE` was answered.

**Cause:** A measure sorted its filter's conjuncts by their text. Those that cannot fail were later moved to the front, but a guard that can fail itself, such as `abs` of an integer, stayed in the sorted order.

**Fix:** Conjuncts that can fail keep their order.

**What failed on the way:** Nothing.

**Cost:** Two filters with the same failing conjuncts in another order are different measures. No site computes such a measure, so no transfer changes.

**Test:** `filter_keeps_the_order_of_guards_that_can_fail` in `DecompositionTest` fails without the fix.
