# A power loss after a snapshot removed queries from the history

**Found by:** testing of durability.

**Symptom:** 151 of 200 finished queries were missing.

**Cause:** The history relies on a replay of the log, which a snapshot cuts off.

**Fix:** The history is synchronized before each snapshot.

**What failed on the way:** nothing.

**Cost:** One fsync of the history for each snapshot.

**Test:** `QueryLogTest.outcomesAreSynchronizedBeforeTheFirstSnapshot`. No test in the build cuts power.
