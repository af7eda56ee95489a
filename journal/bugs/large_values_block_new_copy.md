# A site could not copy a table with long values

**Found by:** testing of the sources.

**Symptom:** A copy of 2,100 `bytea` values of 64 KiB ran out of memory at each attempt.

**Cause:** DuckDB holds 2,048 values of a column at a time, several times over, for a sort, an insert or a checkpoint.

**Fix:** The copy writes [long values](../long-values.md) to files, and stages their references. A table with over 64 MiB of wide rows is not sorted, since a sort holds 122,880 rows in memory.

**What failed on the way:** With the files alone, 60,000 unsorted values just below their threshold still failed. Smaller batches would not have bounded the checkpoint.

**Cost:** See the design.

**Test:** `ReplicaMemoryTest.copiesAndUpdatesRowsWithLongValues` fails without the fix. The reproduction passes with ten times its rows, 21,000 of 64 KiB, under the same heap.
