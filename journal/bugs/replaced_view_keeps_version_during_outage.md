# During an outage, a replaced view gave other rows at the same version

**Found by:** testing of [swap_keeps_earlier_version](swap_keeps_earlier_version.md), whose remainder it is.

**Symptom:** A site was offline for 25 s, and a view was replaced between two runs of one query. The answers differed, with one `snapshot_version` and `stale: false`.

**Cause:** A view's version was only preferred, so that its readers did not wait for an offline site. The fallback then read the new definition at an earlier version.
A repeatable-read transaction that an outage held at an earlier version did the same, also for a table that had been swapped in.

**Fix:** A replaced view raises its readers' lowest version, as a written table does. The transaction gets 40001.

**What failed on the way:** Two designs that keep the answer were rejected on paper. The old definition would hide an acknowledged change, and could show rows that the new one withholds. No later version can label the answer, since the offline site may commit below it.
The first fix also held back a view that was dropped and created again unchanged in two transactions, which a tester found (`recreated_view_waits_for_offline_site`).

**Cost:** If a view's definition changes while a site is offline, its queries on that site wait for it, or need `exclude`. A new view, and one that is created again unchanged, are still answered. The log keeps a digest of each dropped view for that.

**Test:** `SavedTableSnapshotTest.replacedViewGivesNoOtherRowsAtTheVersionOfAnOutage` and `transactionFailsForARedefinitionOnlyAtAnOlderVersion` fail without the fix. `droppedViewKeepsTheVersionOfAnOutageUnlessItsNameHadAnotherMeaning` fails with the first fix. Both reproductions pass.
