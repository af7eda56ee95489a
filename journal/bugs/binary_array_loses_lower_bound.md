# A binary array parameter lost its lower bound

**Found by:** testing of clients.

**Symptom:** `[0:1]={5,6}` became `{5,6}`, so `$1[1]` was 5 where PostgreSQL has 6.

**Cause:** The decoder skipped the bound. Arrays here always start at 1.

**Fix:** Such a parameter gets 0A000, as its text form does, unless only `ANY`, `ALL` or `unnest` read it.

**What failed on the way:** Nothing.

**Cost:** Other uses that ignore the bound, such as `@>`, are refused too.

**Test:** `PostgresProtocolTest.binaryArrayWithAnotherLowerBoundIsRefusedWhereTheBoundMatters`.
