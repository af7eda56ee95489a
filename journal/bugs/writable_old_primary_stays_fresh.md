# A writable former primary gave fresh answers

**Found by:** failover tests with a proxy, and with a primary that restarts.

**Symptom:** Behind a proxy, the site kept following the former primary. With two hosts in the URL, it did not notice that the former primary had restarted, and its next connection would go there.

**Cause:** The site checked where its address leads only while its server was read-only, and the driver takes the first writable host.

**Fix:** The site connects to each host every 5 s, and ends its session if one is another primary. A session does not start while the URL lists several primaries.

**What failed on the way:** See [the design](../postgres-failover.md#a-former-primary-that-stays-writable).

**Test:** `SourceFailoverTest.leavesAWritableServerOnceItsAddressLeadsToAnotherPrimary` and `stallsWhileAFormerPrimaryOfItsUrlIsWritableAgain` fail without the fix.
