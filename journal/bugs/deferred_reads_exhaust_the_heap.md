# Deferred reads exhaust a hub's heap

**Found by:** the reproduction `guards/distinct_in_lists_exhaust_heaps`.

**Symptom:** A hub with a heap of 512 MiB exited with `OutOfMemoryError` after 184 queries, each with another IN list of 20,000 values.

**Cause:** `DeferredReads` kept up to 10,000 definitions for 20 minutes, whatever their size. Each took 2.4 MB.

**Fix:** It also removes the oldest reads beyond 32 MiB of definitions.

**Cost:** One size estimate for each read that lacks columns.

**Test:** `MaterializedAggregateTest.deferredReadsKeepAtMost32MebibytesOfDefinitions`.
