# About 150 open cursors ended a coordinator

**Found by:** testing of clients and testing of the guards.

**Symptom:** The coordinator exited with `OutOfMemoryError`.

**Cause:** Each portal held a decoded page.

**Fix:** A portal holds only its position. Pages are in one `PageCache` of an eighth of the heap, and a running statement holds about 32 KiB of rows. Savepoints keep at most 16 MiB.

**What failed on the way:** nothing. Prepared statements and catalog cursors are still limited per session only.

**Cost:** An evicted page is read again from a hub.

**Test:** `PageCacheTest` and `SessionStateTest.interleavedCursorsKeepTheirPositions`. `SessionMemoryTest.preparedStatementsOfManySessionsDoNotExhaustTheHeap` is expected to fail. Catalog cursors have no test.
