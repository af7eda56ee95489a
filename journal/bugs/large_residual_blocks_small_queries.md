# large_residual_blocks_small_queries

**Found by:** a reading of the memory pool, in search of the [stall after a restart](hub_stalls_after_restart.md). It was not seen on a cluster.

**Symptom:** While one residual's inputs overdrew a hub's pool, the other queries of its user that merged there waited until it ended, and the hub ran one scan at a time.

**Cause:** An overdrawn pool granted each purpose one reservation, even of 0 bytes. Small parts found no memory, and so became large ones, which queued behind the slow residual.

**Fix:** Scans, small parts, and residuals with small inputs can each hold a thirty-second of the pool whatever the others hold. Those residuals have their own queue.

**What failed on the way:** Letting small requests pass a waiting large one in the same queue was rejected unbuilt: an oversized request needs its purpose to be empty, and would starve.

**Cost:** An overdrawn pool can be exceeded by a further 9% of its size.

**Test:** `HubExecutorTest.smallQueryDoesNotWaitForAResidualThatOverdrawsThePool` hangs without the fix. `MemoryPoolTest` checks the limits.
