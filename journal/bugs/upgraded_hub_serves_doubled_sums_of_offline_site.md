# After the upgrade, hubs serve the doubled sums of an offline site

**Found by:** testing of clients.

**Symptom:** A site had [reloaded_table_is_counted_twice](reloaded_table_is_counted_twice.md) under an earlier release, and is
offline at the upgrade. Queries get its wrong sums, marked stale, until it returns.

**Cause:** Only the site can tell whether it may have had the bug.

**First attempt:** None; it stays open. The site's first connection after the upgrade repairs the hubs.

**What failed on the way:** No hub-side rule was implemented. A hub's cells after a doubled reload equal those after an append
of the same rows, so it could only refuse the earlier release's data of every large offline site. That would be
[upgrade_stops_serving_offline_site](upgrade_stops_serving_offline_site.md) for nearly every store.

**Fix:** Hubs discard manifests of formats 1 and 2. Commit 77df4f52 saved those again as format 3, so the format alone does not show who derived the cells. That commit also added the closed version to the high-water marks, and a site repairs itself before it closes one. A hub therefore keeps format 3 only if a mark of the same incarnation has a closed version.

**Cost:** One cold start after an upgrade from before 77df4f52, in which an offline site gives 08006. A hub that has lost its marks also discards format 3.

**Test:** `RenamedTableTest.upgradeServesNoWrongCellsOfAnOfflineSite` was expected to fail. `UpgradeIT.servesAnOfflineSiteOnlyFromDataOfTheLastRelease` uses real directories.
