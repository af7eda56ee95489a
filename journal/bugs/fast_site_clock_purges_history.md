# A site whose clock is far ahead purges recent history

**Found by:** the core tester.

**Symptom:** A site's clock was a day ahead for 15 s. A repeatable-read transaction that was 20 s old then failed with 72000. With the defaults, the clock must be about 12 hours ahead at a purge.

**Cause:** `StoreWriter.purgeHistory` takes the expiry from the site's wall clock alone.

**Fix:** None; it stays open. The hubs' time, carried forward on the site's monotonic clock, could bound the expiry.

**What failed on the way:** Nothing was tried. With that bound, a hub whose clock is behind would stop its sites' purges and fill their disks. The closed version is no bound either, since an idle or offline site would never purge.

**Cost:** None.

**Test:** `VersionedStoreTest.keepsRecentHistoryWhileTheClockIsAhead` is expected to fail.
