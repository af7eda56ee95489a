# After the upgrade, hubs serve the doubled sums of an offline site

**Found by:** the second clients tester.

**Symptom:** A site had [reloaded_table_is_counted_twice](reloaded_table_is_counted_twice.md) under an earlier release, and is
offline at the upgrade. Queries get its wrong sums, marked stale, until it returns.

**Cause:** Only the site can tell whether it may have had the bug.

**Fix:** None; it stays open. The site's first connection after the upgrade repairs the hubs.

**What failed on the way:** No hub-side rule was implemented. A hub's cells after a doubled reload equal those after an append
of the same rows, so it could only refuse the earlier release's data of every large offline site. That would be
[upgrade_stops_serving_offline_site](upgrade_stops_serving_offline_site.md) for nearly every store.

**Cost:** None.

**Test:** `RenamedTableTest.upgradeServesNoWrongCellsOfAnOfflineSite` is expected to fail.
