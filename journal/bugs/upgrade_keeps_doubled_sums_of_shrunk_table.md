# The upgrade kept the doubled sums of a table that had shrunk

**Found by:** testing of the last fixes.

**Symptom:** An earlier release reloaded a table with 150,000, 150,000 and 100,000 rows, and its history expired. After the upgrade, a fresh `count(*)` still gave 250,000.

**Cause:** The fix of [upgrade_stops_serving_offline_site](upgrade_stops_serving_offline_site.md) repaired only tables that still had 122,880 rows.

**Fix:** That limit applies to reference tables only. Any other site is connected when it reports its new incarnation, and no other site's data depends on it.

**What failed on the way:** The limit cannot go at site 0 too, since nearly every upgrade would then stop the joins on offline stores. The changelog has the manual repair for a reference table that has shrunk.

**Cost:** Every site with commits and expired history sends its retained data again once. See also [upgraded_site_is_not_retained_again](upgraded_site_is_not_retained_again.md) and [outdated_backup_across_upgrade](outdated_backup_across_upgrade.md).

**Test:** `EmptyRowGroupRepairTest.upgradeAfterAPurgeRaisesTheIncarnationForASmallSiteTable` fails without the fix.
