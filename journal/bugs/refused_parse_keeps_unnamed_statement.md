# A Bind after a refused Parse ran the earlier statement

**Found by:** testing of the [limit on messages](parallel_large_inserts_crash_coordinator.md), which introduced it.

**Symptom:** A Parse of the unnamed statement got 53200. A client that bound it regardless ran its previous `INSERT` again.

**Cause:** A message that does not fit is skipped unread, so the unnamed statement was not removed.

**Fix:** A skipped Parse or Query removes it.

**Cost:** The name in a skipped Parse is unknown, so a refused named statement also removes the unnamed one.

**Test:** `SessionMemoryTest.refusedParseLeavesNoEarlierUnnamedStatementToBind` failed without the fix.
