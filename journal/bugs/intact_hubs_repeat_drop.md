# Intact hubs repeated a drop after a restore

**Found by:** the project's own records (L8).

**Symptom:** The coordinators and sites were restored to undo a drop. The sites deleted the column again as soon as they reached a hub.

**Cause:** A site took any later catalog, also before its restore was confirmed, and the confirmation took over the hubs' catalog without a word.

**Fix:** A restored site refuses a catalog that drops its data until the restore is confirmed or accepted. `confirm-restore` lists the hubs' drops, and refuses one that the operator's schema file still declares.

**What failed on the way:** Nothing.

**Cost:** A site that is restored alone learns no later schema with a drop before its recovery. To import columns that were added since, empty its data directory first.

**Test:** `SignedStateRestoreIT.intactHubDoesNotRepeatADropThatTheRestoreUndoes`.
