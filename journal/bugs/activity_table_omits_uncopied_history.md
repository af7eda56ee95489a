# `carpool.queries` silently lacked rows

**Found by:** the project's own records (W26).

**Symptom:** A coordinator that was still copying the history answered from the part that it had.

**Cause:** The table reads only that coordinator's files.

**Fix:** A query that overlaps the gap fails with 57P03 until every connected peer, and at least one, has been copied.

**What failed on the way:** The costs of a run under an earlier leader are still not counted, since only that leader's memory had them.

**Cost:** Such a query fails during the copy.

**Test:** `CoordinatorRefillTest.nodeThatLacksHistoryIsUnhealthyAndPendingAndAnswersNoQueryOnIt`.
