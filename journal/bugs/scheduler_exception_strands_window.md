# An exception in the scheduler stranded a window's queries

**Found by:** a review of the design, and then reproduced.

**Symptom:** Beside a few deeply nested queries, 192 of 300 simple ones timed out.

**Cause:** Merging subqueries multiplied the depth of an expression after the binder had checked it. Hashing it overflowed the scheduler's stack while the window was being built. The event loop logged the error, and the queries were in no queue.

**Fix:** The compiler refuses a fragment's expression of over 350 levels with 54001. An error while a query gets its attempt fails that query. An error while a window is resolved, planned or dispatched runs its queries again in windows of an eighth of the size, until the cause is alone.

**What failed on the way:** Restarting the scheduler after any uncaught error was rejected unbuilt: the same query would end each new one. [Other callbacks](failed_event_strands_queries.md) followed later.

**Cost:** A merged expression of 351 to about 490 levels used to work. After a planning error, queries now pass the batcher again instead of being bisected at once.

**Test:** `FragmentDepthTest` and `WindowFailureTest.queryThatOverflowsTheSchedulersStackFailsAlone` fail without the fix. The reproduction passes.
