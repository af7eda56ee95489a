# A fast clock at a restore's confirmation stalled every query

**Found by:** testing of the fix of [returning_hub_mixes_reference_histories](returning_hub_mixes_reference_histories.md), which had caused it. No release had it.

**Symptom:** With one hub and the leader's clock 2 hours ahead at `confirm-restore`, queries failed with 08006, also after the clock's correction.

**Cause:** The restore's version was the lower bound of every later snapshot.

**Fix:** It bounds only the fallback to an older version, and not while it is in the future.

**Cost:** Such a clock [leaves no bound](returning_hub_mixes_histories_after_clock_error.md).

**Test:** `OfflineVersionsTest.fastClockAtTheConfirmationOfARestoreAffectsNoAnswer`, which was not seen failing. The reproduction failed, and passes.
