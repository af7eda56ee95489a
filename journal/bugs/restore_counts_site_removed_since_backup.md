# A restore counts a site that was removed since the backup

**Found by:** testing of the operator's tools.

**Symptom:** After coordinators and hubs are restored, answers have the removed site's rows while it runs, and fail with 08006 once it has stopped. `cluster apply` ends both.

**Cause:** The leader removes no site of its log on the evidence of a [signed list](restore_omits_offline_site.md).

**Fix:** The cluster answers nothing until `cluster confirm-restore` commits the sites of the topology file.

**What failed on the way:** Removing the sites that the newest reported list names as removed. That gave silently partial answers in [two](outdated_list_removes_returned_site.md) [cases](reinstalled_cluster_omits_configured_site.md), and was undone. While any site is offline, no list is known to be the latest.

**Cost:** See [the design](../restore-confirmation.md).

**Test:** `SignedStateRestoreIT.confirmationCommitsTheCurrentSitesAndUsersWithoutARevokedToken`.
