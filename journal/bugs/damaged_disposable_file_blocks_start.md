# A damaged disposable file keeps its node from starting

**Found by:** testing of durability

**Symptom:** A hub exited at each start with a damaged result file or high-water file, and a site with a damaged ledger.

**Cause:** Each reader took damage for another format, and threw.

**Fix:** The node logs a warning and starts. A hub goes without that result file, whose pages have a second copy, and
gets its marks from its peers and sites. A site reads what is intact of its ledger.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `ResultLogTest.startsWithoutAFileWhoseFormatVersionIsDamaged`,
`HighWaterMarkTest.aHubDiscardsMarksThatFailTheirChecksum` and `ByteLedgerTest.reportsAFileWithoutAnIntactUpdate`.
