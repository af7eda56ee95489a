# A new leader makes queries wait for a site that has just gone offline

**Found by:** `ZoneFailureIT`, in which a query was still running 10 s after the zone's loss.

**Symptom:** If the leader changed in the first 20 s of a site's outage, every query on that site waited for the rest of those 20 s.

**Cause:** A query waits out a brief outage if a hub has returned since the site's last version, because that version could then count as stale. To a new leader, every hub had just returned.

**Fix:** A hub reports the time since its first heartbeat, which a new leader takes as the time of its return.

**What failed on the way:** The first guess was the longer timeouts of a starved node. But killed nodes close their connections, and the new leader had already acknowledged 40 queries.

**Cost:** One number in a hub's link report.

**Test:** `OfflineVersionsTest.newLeaderWaitsOutABriefOutageOnlyIfAHubHasRestarted` fails without the fix.
