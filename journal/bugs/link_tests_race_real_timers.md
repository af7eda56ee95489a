# The tests of the site links raced real timers

**Found by:** the reviewer of the tests, by reading.

**Symptom:** None was seen. On a slow machine, `ReferenceStoreTest`, `TransferTest`, `CellDiffTest`, `HighWaterMarkTest` and `RpcTest` could fail without a defect.

**Cause:** A hub's timeouts for a probe, a reconnection, a reference update and the exchange of marks ran on the real clock. `RpcTest` counted the bytes that crossed a link while its own thread was delayed.

**Fix:** Those timeouts use a `TimeoutClock`. In tests it runs at the real rate while a node is stopped or fenced or a link is stalled, and stops otherwise. No timeout of the product has changed. The proxy of `RpcTest` stops at the byte limit. Its timeout of 500 ms stays, since a handler runs even if its call is cancelled first.

**What failed on the way:** Longer timeouts would have changed the timing of the faults. A test can still be too slow while its fault lasts, and the connections' read timeouts use the real clock.

**Cost:** None.

**Test:** The five tests, with their assertions unchanged. The wait of 5 s in `aStalledSourceLeavesTheCopyReadableAndCatchesUp` is now the common 60 s, during which the hub's clock is stopped.
