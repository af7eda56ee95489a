# A corrupt copy of a result was never replaced

**Found by:** testing of durability.

**Symptom:** After the other hub's disk was replaced, the results got XX001.

**Cause:** A hub could not verify a page, and counted any indexed page as a copy.

**Fix:** Each page has a checksum of its payload. A hub verifies it at every read, reads its pages in turn in the background, and discards a corrupt one, which the other hub then sends again.

**What failed on the way:** nothing.

**Cost:** Result files have format version 2; version 1 is still read. A hub reads up to 8 MiB of results every 5 s.

**Test:** `ResultRepairerTest.replacesACorruptCopy`.
