# Replacing the coordinators lost past versions of saved tables

**Found by:** testing of operations.

**Symptom:** 14 of 30 versions got 72000 after all coordinators had been replaced over a slow link.

**Cause:** The removal and `/health` checked only the present files, and a node tried each past file once.

**Fix:** Past files count like present ones: they are fetched whenever a reachable peer has them, verified, included in a backup, and needed on a majority before a removal.

**What failed on the way:** The reproduction then timed out on `/health`. A fetch asked the next coordinator after 300 ms, so a slow link carried each file three times. A refill now asks one holder at a time.

**Cost:** A new coordinator is healthy, and an old one leaves, only after that copy.

**Test:** `TableFileCopiesTest.nodeWithoutAPastFileIsUnhealthyAndDelaysARemoval`.
