# A site without commits imports other rows after a lost disk

**Found by:** testing of storage

**Symptom:** With its import file gone, such a site came back empty, and fresh answers lacked its rows.

**Cause:** Nothing recorded what the first import had held.

**Fix:** [Only a first import is automatic](../site-recovery.md). A new data directory is fenced if the marker or a hub knows any earlier incarnation.

**What failed on the way:** The first fix compared a row count and a hash of each table. After a change of columns, only the count was comparable.

**Cost:** A site without commits needs a recovery request after a lost disk. The control run of the reproduction script now sends it.

**Test:** `RecoveryImportTest.siteWithoutCommitsDoesNotImportAgainByItself` and `backupFromBeforeAnAddedTableNeedsARecoveryWithItsFile`; `StoreRecoveryTest.fencesAReplacementMachineIfAHubKnowsAnIncarnationWithoutCommits`.
