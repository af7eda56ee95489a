# Coordinators that had not started blocked writes to saved tables

**Found by:** testing of operations.

**Symptom:** Between `cluster apply` and the start of the added coordinators, an `INSERT` failed with 57P03.

**Cause:** A commit needed its files on a majority of the requested coordinators too.

**Fix:** It needs a majority of the voters, and one of the voters that stay. The second protects a commit that overlaps a removal.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `TableFileCopiesTest.writeNeedsNoCoordinatorThatHasNotStarted`.
