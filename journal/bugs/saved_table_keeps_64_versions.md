# A saved table kept only 64 versions

**Found by:** a review of the documented limits (A4).

**Symptom:** After 64 later versions, a past query or an open repeatable-read transaction failed with 72000, although past versions are promised for 8 days.

**Cause:** Each revision held its whole list of files in the log's state, so their number was limited by a constant.

**Fix:** A revision holds the files in which it differs from the next. All tables together keep 100,000.

**What failed on the way:** Entries of earlier formats must still drop the 65th revision. A replay could otherwise give a query another outcome than it had.

**Cost:** Up to about 10 MB of heap and snapshot, by estimate. A commit copies the list of its table's revisions.

**Test:** `ChangeVersionTest.everyOneOfManyRandomCommitsStaysReadable` fails without the fix. The promise check no longer excuses that error.
