# `FETCH 0` silently returned no row

**Found by:** testing of clients.

**Symptom:** PostgreSQL returns the current row again.

**Cause:** A count of 0 was treated as an empty read.

**Fix:** Cursors only scan forward, so it fails with 55000, like a `NO SCROLL` cursor of PostgreSQL, once the cursor has moved.

**What failed on the way:** nothing.

**Cost:** The row is not returned.

**Test:** `SessionStateTest.fetchOfZeroRowsIsRefusedOnceItWouldRepeatARow`.
