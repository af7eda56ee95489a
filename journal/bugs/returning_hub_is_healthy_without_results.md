# A hub that returned from a pause was healthy without the results that it had missed

**Found by:** testing of [the fix for rolling replacements](rolling_hub_replacement_loses_results.md).

**Symptom:** Every `/health` was 200 after the pause, and replacing the other hub's disk within 5 s lost a result.

**Cause:** Only a start made a hub ask its peers.

**Fix:** Each `/health` of a hub asks the other hubs, and is 503 while one has a result without a second copy.

**What failed on the way:** Nothing.

**Cost:** One call to each other hub. While one is unreachable, `/health` takes 0.7 s.

**Test:** `ResultRepairerTest.runningHubIsRefillingWhileAPeerHasTheOnlyCopy`.
