# An update beside long values ended the site

**Found by:** testing of the sources.

**Symptom:** Updating the status of 600 rows with scans of 256 KiB ended a site with `OutOfMemoryError`, at every restart.

**Cause:** The stream omits unchanged long values. The site read those of 512 rows onto its heap, and had assumed 16 KiB for each.

**Fix:** A table holds only a reference to a [long value](../long-values.md), and an update copies that. A long value that an earlier release stored in the table moves to a file as it is read, one row at a time.

**What failed on the way:** Nothing.

**Cost:** See the design.

**Test:** `ReplicaMemoryTest.copiesAndUpdatesRowsWithLongValues` fails without the fix. The reproduction passes with ten times its rows, 6,000 of 256 KiB, under the same heap.
