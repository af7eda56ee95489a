# A site whose clock is far ahead purges recent history

**Found by:** testing of the core.

**Symptom:** A site's clock was a day ahead for 15 s. A repeatable-read transaction that was 20 s old then failed with 72000. With the defaults, the clock must be about 12 hours ahead at a purge.

**Cause:** `StoreWriter.purgeHistory` takes the expiry from the site's wall clock alone.

**Fix:** History and idempotency keys expire by the [cluster's time](../clock-jumps.md) while the wall clock is far ahead of that.

**What failed on the way:** The hubs' time alone was rejected as a bound, since a hub whose clock is behind would stop its sites' purges. Each closed version now raises the estimate, and it runs on at an idle site.

**Cost:** None.

**Test:** `VersionedStoreTest.keepsRecentHistoryWhileTheClockIsAhead`. Its jump grew from 1 to 9 days with the default history, and it now leaves the monotonic clock alone.
