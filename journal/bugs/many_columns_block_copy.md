# A small site could not copy an unsorted table of many columns

**Found by:** testing of the bounded copy. Commit 4b4bc3cf has it too.

**Symptom:** A site with a heap of 256 MiB ran out of DuckDB's memory in the copy of 500,000 rows with 120 `bigint` columns, and never became available.

**Cause:** A copy leaves wide rows unsorted, but their width counted only text.

**Fix:** Every other column counts 8 bytes.

**What failed on the way:** Nothing. A threshold that follows the site's memory was not built, since one measured width would not justify its slope.

**Cost:** A large table of over 64 columns keeps its source's order, also at a site that could sort it. If that is not the order of its dates, building its segments reads more. That was not measured.

**Test:** `ReplicaMemoryTest.sortsNoLargeRunOfManyFixedWidthColumns` fails without the fix.
