# Copying a large column ended every hub

**Found by:** testing of retention, by reading, and then reproduced on a cluster.

**Symptom:** A table without a date column had 180 MB of text, and `retention.materialization` was `always`. One query ended both hubs, with heaps of 256 MiB, by an OutOfMemoryError.

**Cause:** A hub builds a segment on its heap, and a segment has at least one date. Only its row count was limited.

**Fix:** Columns are not copied if the segment's estimated size exceeds a sixteenth of the heap. Aggregates serve those dates.

**What failed on the way:** Nothing.

**Cost:** Queries on such columns keep needing the site. The limit rests on the encoded size of a sample.

**Test:** `StoreFallbackTest.segmentThatExceedsItsShareOfTheHeapIsNotCopied`.
