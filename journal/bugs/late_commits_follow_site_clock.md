# An offline site placed a dropped name by its own clock

**Found by:** the project's own records.

**Symptom:** A site was offline while a table or column was dropped and added again. With a slow clock, it deleted acknowledged writes to the new one. With a fast clock, it keeps writes to the old one.

**Cause:** It compared its versions with the time of the drop on the cluster's clock.

**Fix:** The loss is fixed. Each handshake has the hub's time, from which the site finds the drop among the monotonic times of its commits. It keeps what is later by either clock. The fast clock stays open: a site that is ahead of its hub cannot tell that from a hub that is behind, and believing the hub would then delete acknowledged writes. A site that gets the change from a new `node.json`, before it reaches a hub, still has only its own clock.

**What failed on the way:** Shifting the time by the clocks' difference is wrong, since a slow site's versions follow the closed versions and not its clock.

**Cost:** About 35 bytes in each handshake, and link protocol 6. A hub whose clock is ahead has the effect of a site's fast clock.

**Test:** `StoreSchemaChangeTest.keepsTheLateRowsOfASiteWhoseClockIsBehind` fails without the fix. `dropsTheEarlyRowsOfASiteWhoseClockIsAhead` is expected to fail.
