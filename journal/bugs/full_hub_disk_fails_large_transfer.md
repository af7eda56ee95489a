# One hub's full disk failed its large transfers

**Found by:** testing of [the fix that spills them](large_grouping_crashes_hubs.md), which had caused it.

**Symptom:** A query of 30 MB failed with 53100 at a hub of 384 MiB with a full disk. It had succeeded before.

**Cause:** `SpillBuffer` had no fallback, and each retry read the site through the same hub.

**Fix:** After a failed write, a buffer of up to a quarter of the heap moves back to the heap. The reproduction passes with a full disk, and with 20 MiB free.

**What failed on the way:** Nothing.

**Cost:** A larger transfer still gets 53100. While the disk is full, several large transfers can exhaust a small heap, as they did before.

**Test:** `SegmentSpillTest.withoutADiskOnlyASegmentThatIsTooLargeForTheHeapFails` failed without the fix.
