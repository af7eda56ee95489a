# A hub that returned after a restore mixed lost and new rows

**Found by:** testing of restores with a hub down.

**Symptom:** One snapshot gave three answers, one of them with two names for one product.

**Cause:** A confirmed site kept its incarnation. A hub that had missed the confirmation held a lost commit, and took its peer's later changes for the continuation.

**Fix:** A site takes a new incarnation number when its restore is confirmed, so every hub replaces what it holds of that site once it meets the site or a peer. The site keeps its history, and a hub's evidence of a lost commit still fences it.

**What failed on the way:** Making the returning hub delete its data was rejected, since it can reach its peers before the leader. Adding 1 to the number would repeat it when one backup is restored twice, so the number follows the clock.

**Cost:** After a restore of the cluster, the restored sites transfer their retained data again, even to restored hubs.

**What remains:** A returning hub that reaches neither an offline site nor a peer with its data still has the lost history, and can answer from it at a version before the restore, marked stale.

**Test:** `StoreRestoreTest.eachConfirmationOfABackupStartsAnIncarnationThatStillDetectsLostCommits`.
