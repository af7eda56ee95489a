# A session refused a delayed answer that one more run would have made fresh

**Found by:** a review of the limits in the guarantees.

**Symptom:** A query that a fault or an overload had delayed was over 60 s old, without a lagging site. A PostgreSQL session got 72000 for that finished work.

**Cause:** The leader runs a delayed query again at most twice, only before its residual, and not on a hub that is short of CPU time.

**Fix:** A session that would refuse such an answer runs the query again, also on a starved hub. It goes on within its statement timeout, while each run lowers the age by a quarter.

**What failed on the way:** Removing the leader's limit takes the answer from the clients that accept its age. In the scheduler's simulation, a query whose transfers always take 70 s then timed out after 5 runs and 300 s.
With the limit it has a marked answer after 210 s. Without the condition on the age, a session would repeat such a query for its whole timeout, which can be a day.

**Cost:** A query that is always too slow runs once more before its 72000, or gets 57014 if that exceeds the timeout. Over HTTP, a delayed answer can still be stale, and says so.

**Test:** `DelayedAnswerTest` fails without the fix. No script reproduces it on real processes.
