# Finished queries with distinct IN lists exhausted the heaps

**Found by:** testing of the guards.

**Symptom:** About 70 queries, each with another list of 20,000 values, ended both hubs with `OutOfMemoryError`. Shorter
lists filled the leader's heap.

**Cause:** Many structures kept a query's definitions after it had ended, and counted only their entries or their
values.

**Fix:** `HeapSize` estimates a definition's bytes. The caches of hubs and sites count their keys with it. A hub retains
aggregates with at most 32 MiB of definitions, shared between sites. The leader bounds its window history and filter
cache in bytes, and the planner forgets earlier windows when their definitions reach a twelfth of the heap. Both ends of
a site link replace their intern tables after 8 MiB, and the spool keeps a digest in place of a definition.

**What failed on the way:** nothing.

**Cost:** On a small heap the window history is shorter, and the planner loses its calibration every few thousand
distinct queries. The site link's protocol changed.

**Test:** `LargeDefinitionTest`, `MemoryPoolTest.cacheCountsItsKeys`,
`StoreFallbackTest.leastRecentlyReadDefinitionsLeaveTheHeap` and
`RequestCodecTest.bothEndsForgetLargeDefinitionsTogether`.
