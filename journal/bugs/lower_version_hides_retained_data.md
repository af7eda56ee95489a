# A new leader's lower version hid an offline site's retained data

**Found by:** testing of the hubs' fixes.

**Symptom:** One site's clock was 300 s ahead while queries ran. Another site went offline, the clock was corrected, and the leader restarted. The same queries then failed with 08006, and `snapshot_version` went back by 300 s.

**Cause:** The hubs held the data at versions that had followed the fast clock. The new leader took a lower version from the clocks, and a query falls back only to earlier versions.

**Fix:** A hub reports the highest plausible version that its sites have closed, and the leader takes no version below it.

**What failed on the way:** Nothing.

**Cost:** After a change of the leader, versions stay ahead of the clocks until those have caught up.

**Test:** A cluster passed with one site from 5 minutes to a year ahead or behind and then corrected, an offline site, and restarts. `SiteClockTest.hubRemembersAClosedVersionAheadOfItsClockAcrossARestart` and `HubExecutorTest.heartbeatReportsTheLatestClosedVersion`.
