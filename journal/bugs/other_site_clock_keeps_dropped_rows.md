# Another site's fast clock kept the rows of a dropped table

**Found by:** testing of the hubs' fixes.

**Symptom:** Site 2's clock was 300 s ahead. Site 1 committed a row and stopped, and the table was dropped and added again. The new table had the old row.

**Cause:** Without the drop's age, a site compared the drop's time with its versions. Those follow the fastest clock of the cluster, and since the fix of [staleness_omits_unread_sites](staleness_omits_unread_sites.md) they do so even if that site commits nothing.

**Fix:** The site also finds the drop's time among the times of its commits, by its own clock. After a reboot those are inexact, and it still compares versions. That case belongs to [late_commits_follow_site_clock](late_commits_follow_site_clock.md).

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** A cluster passed with one site from 5 minutes to a year ahead or behind and then corrected, an offline site, and restarts. `StoreSchemaChangeTest.dropsTheEarlyRowsOfASiteWhoseVersionsFollowAnotherClock`.
