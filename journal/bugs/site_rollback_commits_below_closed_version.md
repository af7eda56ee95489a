# A rolled-back site commits below a closed version

**Found by:** testing of the documented claims

**Symptom:** A restored site with a slow clock committed offline, below a version that had been answered. Retained
aggregates then omitted that commit for good.

**Cause:** The handshake compared only commit versions.

**Fix:** Each mark also has the highest version that the site closed for that hub. If the site's next commit after the
mark is at or below it, the site raises its incarnation's number. It keeps its history, and the hubs discard theirs. The
version that it issued stays too low, and that part has no fix: offline, with its disk, its marker and its clock all in
the past, the site has nothing that shows what it had closed. That now needs an undeclared disk image, or an operator's `accept` while offline, since a site that is [known to be restored](../site-recovery.md) commits nothing. `carpool status` names the affected versions.

**What failed on the way:** Nothing.

**Cost:** In that case, the site's data crosses its link again.

**Test:** `HighWaterMarkTest.aCommitBelowAClosedVersionGivesTheSiteANewIncarnation`, `StoreRecoveryTest.renumbersTheIncarnationAfterACommitBelowAClosedVersion` and, for the limit, `StoreRestoreTest.offlineCommitBelowAClosedVersionIsKeptAndReported`. The reproduction script copies files, so it now sends `accept`.
