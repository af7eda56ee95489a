# The version that a hub names for an offline site can be unreadable

**Found by:** `StoreSimulationTest`, in seed 49 with random delays, and in seed 63 of 70 once its exemption for lost segments was removed.

**Symptom:** A read failed with an older readable version, and the read at that version failed too. The scheduler then tries again, or waits for the site.

**Cause:** The seed fixes the scenario but not the order of its five concurrent reads, and neither failure repeated alone. So which of these mechanisms hit which seed is not established:

- Checksums were verified only by reads. One read named a version, and then another found a damaged segment and dropped it.
- Of the overlapping partitions of an aggregate without a date key, a read took the one with the fewest dates. That could be another read's transfer, which was about to fail, or an older partition, although a held one served the read.
- Damage was sought only in the newest revision of each aggregate, so a damaged older revision was never dropped.

**Fix:** Before it names a version, a hub verifies the checksums of the site's segments, in all revisions. A read prefers a partition that needs nothing from the site. The simulation has no exemption any more.

**What failed on the way:** Two exemptions in the test hid the failures.

**Cost:** The first fallback for an offline site reads all of that site's retained bytes once.

**Test:** `OfflineReadTest.namesNoVersionWhoseSegmentsAreDamaged` and `pendingTransferOfFewerDatesDoesNotHideHeldCells` fail without the fix. The third mechanism was found by reading, and has no test of its own. Seeds 0 to 209 of the simulation then passed once, with a random delay of up to 3 ms patched into each task of the store.
