# A jump of a hub's clock ended the repair of its results

**Found by:** testing with faults.

**Symptom:** A hub's clock was 3 hours ahead for 12 s. Replacing both hubs' disks in turn then lost every earlier result.

**Cause:** Each pass forgot the pages that were older than twice the retention by the wall clock.

**Fix:** Only a page that is that old when it arrives, or when the hub starts, gets no further copy. Each pass checks those pages again.

**What failed on the way:** Nothing. The results of a leader whose clock is that far behind still get no repair.

**Cost:** None.

**Test:** `ResultRepairerTest.clockJumpDoesNotEndTheRepair` and `repairResumesOnceTheClockOfARestartIsCorrected`. `oldResultIsNotCopiedAgain` now advances the clock before the restart.
