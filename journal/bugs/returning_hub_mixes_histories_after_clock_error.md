# A returning hub answers from the lost history after a confirmation under a wrong clock

**Found by:** testing of the fix of [returning_hub_mixes_reference_histories](returning_hub_mixes_reference_histories.md). It failed with a clock 300 s behind and with one 2 hours ahead, in one run each.

**Symptom:** A cluster is restored while a hub is down, and the leader's clock is wrong at the confirmation. Site 0 and the other hub then stop, and that hub returns. Its answer has a commit that the restore has lost, and is marked stale.

**Cause:** The restore's version is the leader's time, and snapshot versions follow the sites' clocks. A slow clock puts that bound below the lost versions. A bound in the future is ignored, since applying it [stalled every query](fast_clock_at_confirmation_stalls_cluster.md).

**Fix:** Open. The bound could be the first version that is answered after the confirmation, or come from the restored sites' new incarnations. Either changes the log's state machine, and there was no time to test that.

**Test:** `OfflineVersionsTest.readsNoLostVersionAfterAConfirmationUnderASlowClock` is expected to fail.
