# Reading a table with large values crashed its site

**Found by:** testing of retention.

**Symptom:** Seconds after any query on a table with values of 256 kB, the site ended with `OutOfMemoryError`.

**Cause:** The site samples every column for the hub's cost estimates, and converted 2,048 rows before it applied its
limit on text.

**Fix:** `BatchCollector` reads the lengths in a vector before it copies any text, and splits a large one into batches of
at most 4 MiB. A single row above a sixteenth of the heap fails with 54000. A segment's blocks also count text at three
times its length.

**What failed on the way:** nothing.

**Cost:** One pass over the lengths of each text vector.

**Test:** `ChunkIoTest.splitsAVectorOfWideRowsIntoBoundedBatches`.
