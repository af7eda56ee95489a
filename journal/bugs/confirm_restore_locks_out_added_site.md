# confirm-restore locked out a site that was added after the backup

**Found by:** testing of the operator's tools.

**Symptom:** The hubs refused the intact site as an earlier machine of its name.

**Cause:** The restored directory lacked its certificate, so the command issued one, and committed that date as the earliest valid one.

**Fix:** A confirmation sets no such date for a node whose certificate the directory lacks, and records that in `certificate-bound.json` for later restores.

**Cost:** If that name was also removed and added again after the backup, the machine that was removed is no longer told from the present one.

**Test:** `RevocationIT.restoredDirectoryLocksOutNeitherTheOperatorNorAnAddedSite`.
