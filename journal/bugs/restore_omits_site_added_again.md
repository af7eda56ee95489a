# A restore omits a site that was removed before the backup and added after it

**Found by:** the recovery tester.

**Symptom:** After coordinators and hubs are restored, answers lack that running site until `cluster apply`.

**Cause:** A restored log adds a running site that reports a later topology, but never one that it knows to have been removed. Otherwise a removed machine could join again by claiming such a topology.

**Fix:** None was tried. It needs topologies that the hubs sign, so that a site's claim can be verified.

**What failed on the way:** nothing.

**Cost:** The bug stays open. `cluster apply` after the restore adds the site.

**Test:** `RestoreIT.siteThatWasRemovedBeforeTheBackupAndAddedAfterItReturns` is expected to fail.
