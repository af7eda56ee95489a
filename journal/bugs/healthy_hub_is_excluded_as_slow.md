# A healthy hub is excluded as slow

**Found by:** the `aggregates` fault scenario, on an overloaded machine.

**Symptom:** Both hubs of two sites were excluded in turn, and a third hub fetched 19% of a cold start's bytes again.

**Cause:** The bytes came from moving sites to a hub without their data, which `HubSelector.canMoveSites` has prevented since before commit 9749675. One false exclusion remained: the leader judged a heartbeat after 300 ms without its reply, and so before it knew whether the hub was only busy. One pause followed by a burst sufficed.

**Fix:** An unfinished heartbeat counts only directly after a slow one.

**What failed on the way:** Counting only finished heartbeats was undone: in its one run, the `congested-hub` case excluded the hub late, and its median wait doubled. So a burst that begins with the first heartbeat after a pause still excludes a hub for 10 s, and the test has one normal heartbeat between the two. A hub that its machine pauses twice within four heartbeats is still excluded, since that delays queries as a slow link does.

**Cost:** Slow heartbeats that are not consecutive are detected at their end, not after 300 ms. In one pair of runs on a loaded machine, `slow-hub` held, and `congested-hub` missed its 10% both before and after the fix, with +39% and +20%.

**At 640 sites,** five hubs were excluded under load, one of them in the middle of a burst. Their hosts were taking up to 58% of their CPU time, so the one sample between two heartbeats showed under half of the cores in use. Each had exceeded that half within the last 3 s, which now counts as busy (`CpuLoadMonitorTest`). That was checked against the run's CPU samples, and not on such machines.

**Test:** `WindowSchedulerTest.keepsAHubThatIsBusyAfterOnePause` fails without the fix. `keepsASlowHubWhileTheOtherHubOfItsSitesIsExcluded` covers the bytes.
