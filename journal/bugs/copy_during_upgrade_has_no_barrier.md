# A copy between the hubs' upgrade and the site's had no barrier

**Found by:** work on the [copy barriers](../copy-barriers.md).

**Symptom:** By the code, an answer could have a write from such a copy without the one that its `min_version` named.

**Cause:** An earlier release gives its copy no id, and a hub reads a copy without an id at once.

**Fix:** In the handshake, the site gives such a copy an id if the hubs have seen no commit version from the copy on.

**What failed on the way:** An id for every earlier copy would hide each store that is offline during the upgrade.

**Cost:** A site that first reaches only hubs without its high-water mark gets an unneeded barrier.

**Test:** `StoreRecoveryTest.copyOfAnEarlierReleaseGetsAnIdUnlessAHubHasReadIt`.
