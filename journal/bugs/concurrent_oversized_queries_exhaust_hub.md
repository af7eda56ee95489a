# Four oversized queries at once exhausted a hub's memory

**Found by:** testing of the fix of [memory_guard_refuses_other_statements](memory_guard_refuses_other_statements.md).

**Symptom:** A hub with a guard of 1,664 MiB passed 14,000 MiB.

**Cause:** Only the newest statement was interrupted, and the others grew unchecked while it stopped.

**Fix:** At 2 GiB above the limit, every statement during which the memory grew is interrupted at once.

**What failed on the way:** Nothing.

**Cost:** A long query beside them is then repeated too, and is refused if that happens three times.

**Test:** `StatementLimitsTest.olderStatementIsInterruptedFarAboveTheLimitWhileANewerOneStops`.
