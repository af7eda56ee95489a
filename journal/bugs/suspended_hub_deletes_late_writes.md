# A suspended hub made a site delete its writes after a drop

**Found by:** an observation in testing, confirmed on a cluster whose hub lost 60 s on both clocks.

**Symptom:** A table was dropped and added again while a site was offline. The site then acknowledged a row, and deleted it when it reached the hub.

**Cause:** The hub's monotonic and wall clocks both understated the drop's age. Since they agreed, they overruled the site's clock.

**First attempt:** The hub's time in every earlier handshake must agree too. The site carries those forward on its own monotonic clock.

**What failed on the way:** Never letting the hub's age overrule the site's clock was implemented and undone. The test of the open case passed, but `placesAMissedDropByItsAge` failed: a site that was 5 minutes ahead of the cluster kept a row of the dropped table. That needs one wrong clock, whereas the open case needs a suspension, a clock that is not set afterwards, and a restart. Both tests give the site the same evidence, a commit that its own clock puts after the drop and both clocks of its only hub before it, and they need opposite results.

**Fix:** All of that is deleted. [A name returns only after every site has applied its drop](../name-reuse.md), and a site that still spans both changes exports the table and fences itself.

**Cost:** Each site must connect between the drop and the addition.

**Test:** `EmbeddedSchemaIT`, `NameReuseCheckTest` and `ReusedNamesTest`.
