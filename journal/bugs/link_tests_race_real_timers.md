# The tests of the site links raced real timers

**Found by:** a review of the tests, by reading.

**Symptom:** None was seen. On a slow machine, `ReferenceStoreTest`, `TransferTest`, `CellDiffTest`, `HighWaterMarkTest` and `RpcTest` could fail without a defect.

**Cause:** A hub's timeouts for a probe, a reconnection, a reference update and the exchange of marks ran on the real clock. `RpcTest` counted the bytes that crossed a link while its own thread was delayed.

**Fix:** Those timeouts use a `TimeoutClock`, whose code is the same in tests and in the product. In tests its source of time always runs. While no fault is injected, it omits the intervals in which its busy thread was descheduled, so it equals the real clock on a machine with a free core. No timeout of the product has changed. The proxy of `RpcTest` stops at the byte limit, and the delta must arrive before it. That test's timeout of 500 ms stays, since a handler runs even if its call is cancelled first.

**What failed on the way:** Longer timeouts would have changed the timing of the faults. A first version stopped the clock between faults, replaced the product's timeout methods, and raised a wait from 5 s to 60 s. A review found that less strict, since no timeout could fire on a healthy link. A test can still be too slow while its fault lasts, and the connections' read timeouts use the real clock.

**Cost:** Each running test of the links keeps one core busy.

**Test:** The five tests, with their limits unchanged.
