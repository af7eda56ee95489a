# A corrupt snapshot got a new digest on its way to a follower

**Found by:** testing of durability.

**Symptom:** The follower was healthy, and answered from a changed view.

**Cause:** The digest was written after the rename. Ratis could cache the snapshot without it, and then computed one from the bytes that it sent.

**Fix:** The digest is computed from memory and written first. The leader verifies the file before it sends it, and a snapshot without a digest is never loaded.

**What failed on the way:** nothing.

**Cost:** Each transfer reads the snapshot once more.

**Test:** `CoordinatorFailureTest.leaderReplacesItsCorruptSnapshotForAFollower`.
