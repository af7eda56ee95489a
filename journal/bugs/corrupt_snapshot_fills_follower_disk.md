# A leader sent its corrupt snapshot without end

**Found by:** testing of durability.

**Symptom:** The follower refused and kept each copy, and never caught up. If the snapshot was the first, the follower accepted the damaged content instead.

**Cause:** A snapshot was verified only when loaded. Its digest was written after the rename, so Ratis could cache it without one and compute a new digest while sending.

**Fix:** The digest is computed from memory and written before the rename. The leader verifies a snapshot before sending it, and replaces a corrupt one. A follower deletes the remains of earlier attempts.

**What failed on the way:** nothing.

**Cost:** Each transfer reads the snapshot once more.

**Test:** `CoordinatorFailureTest.leaderReplacesItsCorruptSnapshotForAFollower`.
