# A hub whose disk had stalled stayed in use

**Found by:** testing of the core.

**Symptom:** While one hub's `fsync` blocked, every query that stored its result there timed out. The hub stayed live,
and its `/health` was 200.

**Cause:** Nothing watched the result log's writer, and heartbeats do not touch the disk.

**Fix:** The result log tracks its unfinished write. After 10 s the hub's `/health` is 503, and its heartbeats report
the stall. The leader excludes such a hub and moves its work, unless every hub has stalled; a timeout then names them.

**What failed on the way:** nothing.

A stalled hub also refuses its peers' checks of result pages. Each of their passes used to wait 60 s for a write there, which held up every other repair.

**Cost:** With two hubs, results have one copy while one hub is stalled, as they do while one is down. No second disk exists then, so the only alternative is to fail the queries. The copy is made within a pass of the disk's return.

**Test:** `NodeFaultTest.queriesLeaveAHubWhoseDiskHasStalled`, `timeoutNamesTheHubsIfAllDisksHaveStalled` and
`ResultLogStallTest`, and `ResultRepairerTest.avoidsAHubWhoseDiskHasStalledAndFillsItAfterwards`.
