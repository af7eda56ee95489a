# starved_leader_steps_down

**Found by:** `starvation.py` on two cores. [CPU starvation](../cpu-starvation.md) left it open.

**Symptom:** A leader that was known to be short of CPU time still ended its term when it got none for 0.9 s.

**Cause:** Ratis checks the age of its followers' last replies against a fixed timeout. A timer renewed those times for a starved node, but after a stall Ratis's check could run first.

**Fix:** `ObservedLogAppender` renews them inside the check, when Ratis asks an appender for its follower. The timer's part is deleted.

| 3 coordinators on one core beside 16 busy loops, stopped together for 1.2 s, 12 times; one run each | Before | After |
| --- | --- | --- |
| Ended terms | 8 | 0 |

**What failed on the way:** Wrapping the follower, which Ratis casts to its own class. Dating replies ahead was rejected unbuilt, since it also needs the timer to run after each reply.

**Cost:** A starved leader that is really cut off leads for one more timeout than before. A stall that begins before any starvation was measured still ends the term, since it looks like a pause.

**Test:** `ObservedLogAppenderTest` covers the wrapper. No test in CI starves a leader, so the table is the evidence.
