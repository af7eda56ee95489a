# A healthy hub is excluded as slow

**Found by:** the `aggregates` fault scenario, on an overloaded machine.

**Symptom:** Both hubs of two sites were excluded in turn, and a third hub fetched 19% of a cold start's bytes again.

**Cause:** The bytes came from moving sites to a hub without their data, which `HubSelector.canMoveSites` has prevented since before commit 9749675. One false exclusion remained: the leader judged a heartbeat after 300 ms without its reply, and so before it knew whether the hub was only busy. One pause followed by a burst sufficed.

**Fix:** Only finished heartbeats count.

**What failed on the way:** Nothing. A hub that its machine pauses twice within four heartbeats is still excluded, since that delays queries as a slow link does.

**Cost:** A slow hub is detected at the end of its second slow heartbeat, not 300 ms into it.

**Test:** `WindowSchedulerTest.keepsAHubThatIsBusyAfterOnePause` fails without the fix. `keepsASlowHubWhileTheOtherHubOfItsSitesIsExcluded` covers the bytes.
