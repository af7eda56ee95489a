# A stale answer named a healthy site as lagging

**Found by:** the promise check, with its rule that each lagging site has a fault.

**Symptom:** While site 3 was cut off, 2 of 250 stale answers also named site 7. A rebooted hub had become live in the same second.

**Cause:** `lagging_sites` had every site that the reading hub did not reach. A hub that has just started has yet to connect to some healthy sites.

**Fix:** If the leader knows an outage of any of those sites, the answer names only such sites. Otherwise it names all, so that a stale answer keeps its explanation.

**What failed on the way:** Filtering only at the query's end would drop a site that held the query back and has just returned. So the choice of the older version records its sites.

**Cost:** A second site that failed within the last heartbeat is not named yet.

**Test:** `WindowSchedulerTest.namesOnlyTheOfflineSiteAsLaggingWhileAnotherConnectsToAHub` fails without the fix.
