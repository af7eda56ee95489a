# New coordinators removed a site that their configuration lists

**Found by:** testing of the attempt at [restore_counts_site_removed_since_backup](restore_counts_site_removed_since_backup.md).

**Symptom:** Coordinators and hubs were set up again with a site that had once been removed. Answers omitted it, although it ran.

**Cause:** A new log has version 1, so the removals of any signed list outranked it.

**Fix:** That of [outdated_list_removes_returned_site](outdated_list_removes_returned_site.md).

**What failed on the way:** Nothing.

**Cost:** The same.

**Test:** `LostSitesTest.listRemovesNoSiteOfTheLog`.
