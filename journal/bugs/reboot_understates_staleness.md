# staleness_ms was too low after a reboot

**Found by:** testing of commit order.

**Symptom:** After a reboot with the clock set back, an age of any length could be reported as 61 s. A site without a clock battery could even report a fresh one. With right clocks, an age that no node knew was reported as one day, also if site 0 had been offline for longer.

**Cause:** The wall clock stood in for the downtime, and agreement of the two clocks for the absence of a reboot.

**Fix:** Stored monotonic times have the kernel's boot id. Under another id the age is unknown, and every unknown age is 100 years.

**What failed on the way:** A bound from the leader's monotonic clock was considered. It is lost in an election, so the unknown age is needed anyway.

**Cost:** These answers were already marked stale, but their `staleness_ms` no longer estimates the age. Earlier releases stored no boot id, so an upgrade counts as a reboot.

**Test:** `CommitTimelineTest.ageCoversAnyDowntimeOfAReboot`, `HubStoreTest.ageOfRestoredDataCoversAnyDowntimeOfEachReboot` and `ReferenceStoreTest.restartingEveryNodeCostsOnlyChangesAndNeedsNoSource`.
