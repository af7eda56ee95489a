# A past version's answer was marked fresh when a store's clock was ahead

**Found by:** testing of clock jumps.

**Symptom:** With one site's clock 300 s ahead, an `as_of_version` answer that was 65 s old had `staleness_ms: 0`.

**Cause:** Its age was the leader's wall clock less the version, but versions follow the fastest site.

**Fix:** The age counts from the versions' clock, and is at least the time since the leader chose a version at or above it.

**What failed on the way:** The time of the next lower version, which fresh answers use, would overstate the age of an instant by any idle period before it.

**Cost:** None.

**Test:** `PastVersionClockTest.versionFromAFastSiteClockAgesAndOutlivesItsLeader` fails without the fix. The reproduction passes.
