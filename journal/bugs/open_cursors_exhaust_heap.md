# About 150 open cursors ended a coordinator

**Found by:** testing of clients and testing of the guards.

**Symptom:** The coordinator exited with `OutOfMemoryError`.

**Cause:** Each portal held a decoded page.

**Fix:** A portal holds only its position. Pages are in one `PageCache` of an eighth of the heap, and a running statement holds about 32 KiB of rows. Savepoints keep at most 16 MiB.

The prepared statements, portals and catalog results of all sessions count against one `SessionMemory` of a quarter of the heap, of which a user may take three quarters of what the others leave.

**What failed on the way:** The first fix limited prepared statements and catalog cursors only for each session (C5).

**Cost:** An evicted page is read again from a hub. A user past its share gets 53200.

**Test:** `PageCacheTest` and `SessionStateTest.interleavedCursorsKeepTheirPositions`. `SessionMemoryTest` and `SessionMemoryShareTest`.
