# One coordinator's fast clock and a read of a past instant stalled a store

**Found by:** testing of clock jumps.

**Symptom:** While a coordinator's clock was 50 minutes ahead, an analyst read `now() - interval '1 minute'` as `as_of_version`. The site closed that version, and numbered its later commits above it. No snapshot had them for 39 minutes.

**Cause:** Only the receiving coordinator's own clock checked that the version had passed. The leader took it as it was.

**Fix:** The leader refuses a version that its own could not follow, by the rule that it applies to sites' commits: at most `query.max_clock_skew_s` ahead of the credible clocks.

**What failed on the way:** Allowing only one second refused an earlier leader's answer while the fast site's clock was unknown.

**Cost:** None. A version within the allowed skew still moves later versions ahead by that much.

**Test:** `PastVersionClockTest.refusesAVersionThatOnlyTheAdmittingCoordinatorsClockHasPassed` fails without the fix. The reproduction passes.
