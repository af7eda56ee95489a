# A coordinator with a replaced disk stayed unhealthy

**Found by:** `CoordinatorFailureTest.historySurvivesTheReplacementOfEveryDiskInTurn`, once, on a machine that was short of CPU.

**Symptom:** The third wiped coordinator was not healthy within 60 s.

**Cause:** Unknown. It happened while the confirmation of restores was being built.

**Fix:** None, so the bug is open.

**What failed on the way:** 40 further runs under load passed.

**Cost:** None.

**Test:** That test now prints `/health` when it fails. No test reproduces the failure.
