# A copied slot hid a failover

**Found by:** a failover test with real standbys.

**Symptom:** A primary crashed, and its slot was copied to a standby that lacked the last commit. Fresh answers kept the 50 lost rows, and lacked 2 new ones.

**Cause:** The slot was exactly at the site's position, so the stream repeated no commit that the site could compare.

**Fix:** The position has the server's system identifier and timeline. Any other one needs a new copy.

**What failed on the way:** See [the design](../postgres-failover.md).

**Cost:** One copy for each failover. At the upgrade, one for each server beyond timeline 1.

**Test:** `SourceFailoverTest.copiesAgainAfterFailoverWithASlotAtItsPosition` and `continuesAPositionWithoutTimelineOnlyOnTheFirstTimeline` fail without the fix.
