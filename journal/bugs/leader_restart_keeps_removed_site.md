# A leader change during a restore keeps a removed site

**Found by:** testing of the operator's tools.

**Symptom:** Site 3 was added and removed after a backup, and site 1 missed the removal. After coordinators and hubs were restored, site 1 connected first, so site 3 was added again. The leader restarted before the other sites reported the later list. Site 3 stayed, and queries failed with 08006 until `cluster apply`.

**Cause:** A list removes only the sites that an older list has added, and `LostSites` keeps those in the leader's memory. To the next leader, the site is one [of the log](restore_counts_site_removed_since_backup.md).

**Fix:** No leader derives sites any more. The confirmed sites are one entry of the log.

**What failed on the way:** Letting a signed list remove sites gave silently partial answers.

**Cost:** See [the design](../restore-confirmation.md).

**Test:** `CoordinatorRestoreTest.confirmedSitesSurviveARestartAndMustReportBeforeASchemaChange`.
