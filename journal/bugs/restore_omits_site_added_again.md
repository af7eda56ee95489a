# A restore omits a site that was removed before the backup and added after it

**Found by:** testing of recovery.

**Symptom:** After coordinators and hubs are restored, answers lack that running site until `cluster apply`.

**Cause:** A restored log adds a running site that reports a later topology, but never one that it knows to have been removed. Otherwise a removed machine could join again by claiming such a topology.

**Fix:** The site's topology is [signed by a hub](site_claims_are_unsigned.md), so any site with a later one is added, together with the minimum date of its certificate. A starting coordinator completes no query until one restarted hub has listened for 4 s, which exceeds a site's backoff.

**What failed on the way:** Nothing. An offline site needed [another fix](restore_omits_offline_site.md). The test also passed once without the wait of 4 s, which closes a race.

**Cost:** After a restart of all coordinators and hubs, the first answer takes up to 4 s longer.

**Test:** `SignedStateRestoreIT.siteThatWasRemovedBeforeTheBackupAndAddedAfterItReturns`.
