# A hub's heap grows in the soak with the default pool

**Found by:** `soak.py`.

**Symptom:** A hub's smallest heap in each 10 minutes rose from 65 to 237 MB in an hour. In a run of commit 34cea6a with a heap of 512 MiB, it rose from 71 to 227 MiB, with a highest minimum of 264.

**Cause:** The caches fill `hub.pool_mib`, which is half the heap, and their entries expire only after 2 idle hours. An hour of the soak does not fill a large pool.

**Fix:** None, since no unbounded growth was found. With a heap of 256 MiB, the default pool and 100,000 queries an hour, a hub served 13,000 queries in 6 minutes, more than the soak's hour. Sampled every 30 s just after a full collection, its heap stayed between 116 and 212 MB from the first minute on, without a trend. That does not exclude a leak that depends on time rather than on queries.

**What failed on the way:** Setting `hub.pool_mib=64` in the soak hid the question.

**Cost:** None.

**Test:** None is new. `MemoryPoolTest.cacheBorrowsUnusedMemoryAndShrinksForReservations` and `cacheCountsItsKeys` cover the bound.
