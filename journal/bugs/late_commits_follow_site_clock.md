# An offline site placed a dropped name by its own clock

**Found by:** the project's own records.

**Symptom:** A site was offline while a table or column was dropped and added again. With a slow clock, or a fast one at the coordinator, it deleted acknowledged writes to the new one. With a fast clock, it kept writes to the old one.

**Cause:** It compared its versions with the time of the drop on the coordinator's clock.

**First attempt:** A hub bounds the instant of each catalog version on its monotonic clock: after a heartbeat of the leader that came without it, and before its arrival. The handshake has those ages, and the site finds them among the monotonic times of its commits. Within the bounds, or without them, it keeps what is later by its own wall clock or by the hub's.

A restored cluster can adopt a catalog long after its change, so the lower bound counts only as far as the hub's wall clock agrees. A hub that is ahead of the coordinator therefore still keeps some earlier writes.

The bug also stays open where no monotonic clock spans the time from the drop to the migration: the hub has restarted, the site has rebooted, or the site gets the change from a new `node.json`. A site alone cannot solve that. Take a run with right clocks, a write at 10:05 and a drop at 10:03, and a run with a site that is 5 minutes ahead, a write at 10:00 and the same drop. The site has the same commit and the same catalog in both, but must keep the write in the first and delete it in the second. It keeps the write, since deleting it would be a loss.

**What failed on the way:** Trusting the lower bound alone deleted acknowledged writes after a restore, as testing of restores found. Shifting the time by the clocks' difference is wrong, since a slow site's versions follow the closed versions and not its clock. Believing the hub's wall clock where the drop has no age was implemented and undone. The test of the open case passed, but a hub that was 5 minutes behind made the site delete an acknowledged write, in `keepsTheLateRowsIfTheHubIsBehindWithoutTheAgeOfTheDrop`.

**Fix:** All of that is deleted. [A name returns only after every site has applied its drop](../name-reuse.md), and a site that still spans both changes exports the table and fences itself.

**Cost:** Each site must connect between the drop and the addition.

**Test:** `EmbeddedSchemaIT`, `NameReuseCheckTest` and `ReusedNamesTest`.
