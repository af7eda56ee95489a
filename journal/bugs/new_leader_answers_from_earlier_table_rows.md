# A new leader answered from a saved table's earlier rows

**Found by:** five clients that wrote and read two tables while coordinators were killed. One of about 550 reads lacked 36 rows that had been acknowledged before it began.

**Cause:** If a table changes below a running query's snapshot, the log pins the query and gives it the right files, under the same id. A new leader takes over the hubs' runs by that id, so it returned the first run. For a query on saved tables alone, that run's version was older than the pinned one, and the log pinned the query again, to it.

**Fix:** A pinned query takes over no run. No other query's submission ever changes.

**What failed on the way:** The first suspect was a restarted coordinator with an old replica. The history showed two answers whose versions were below those before them.

**Cost:** A `REPEATABLE READ` query that is running at a change of leader is planned again.

**Test:** `WindowSchedulerTest.newLeaderDoesNotAnswerAPinnedQueryWithItsEarlierRun` fails without the fix.
