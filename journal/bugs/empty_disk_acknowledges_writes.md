# A site on an empty disk acknowledges transactions

**Found by:** testing of storage

**Symptom:** A site that had lost its data directory and its marker gave 200 until its first handshake fenced it.
Restoring the complete copy then lost those transactions.

**Cause:** A site waited for a hub only if its disk had a commit. The hub also sent its marks after the catalog, so a
slow migration outlasted the wait.

**Fix:** An automatic import is provisional, and serves nothing until a hub confirms it. A hub does so if both of the
site's hubs have replied, if a replying hub knows the site, or if it saw the site being added. A confirmed directory
writes offline as before. The marks now precede the catalog, and a starting site keeps waiting while a hub is connected.

**What failed on the way:** Nothing.

**Cost:** A new site needs its hubs once, or an operator's `accept`. A handshake has one more round trip. The store has
format 3.

**Test:** `StoreRecoveryTest.servesANewImportOnlyAfterItsFirstConfirmation` and
`HighWaterMarkTest.aNewSiteIsConfirmedOnlyOnceBothOfItsHubsHaveReplied`.
