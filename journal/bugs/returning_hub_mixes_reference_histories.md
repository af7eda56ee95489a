# A hub that returned after a restore mixed lost and new rows

**Found by:** testing of restores with a hub down.

**Symptom:** One snapshot gave three answers, one of them with two names for one product.

**Cause:** A confirmed site kept its incarnation. A hub that had missed the confirmation held a lost commit, and took its peer's later changes for the continuation.

**Fix:** A site takes a new incarnation number when its restore is confirmed, so every hub replaces what it holds of that site once it meets the site or a peer. The site keeps its history, and a hub's evidence of a lost commit still fences it.

**What failed on the way:** Making the returning hub delete its data was rejected, since it can reach its peers before the leader. Adding 1 to the number would repeat it when one backup is restored twice, so the number follows the clock.

**Cost:** After a restore of the cluster, the restored sites transfer their retained data again, even to restored hubs.

**The remainder:** A returning hub that reached neither an offline site nor a peer with its data still answered from the lost history, marked stale. The membership now records the version at which each site's restore was confirmed, and while such a site is offline, no query falls back to an earlier one.
At first that version was also the lower bound of every fresh snapshot, so a fast clock at the confirmation stalled all queries, as a tester found. It now bounds only a fallback, and is ignored while it is in the future (`OfflineVersionsTest.fastClockAtTheConfirmationOfARestoreAffectsNoAnswer`).
One bound for all sites was rejected, since it would end the answers for an intact offline site after a restore of the coordinators alone. A query now waits if a restored site is offline beside one that has been so since before the restore. A later loss of every query log forgets these versions.

**Test:** `StoreRestoreTest.eachConfirmationOfABackupStartsAnIncarnationThatStillDetectsLostCommits`, and `OfflineVersionsTest.readsARestoredSiteOfflineOnlyAtAVersionAfterItsRestore`, which fails without the bound.
