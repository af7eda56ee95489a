# The filter of an ended query blocked all queries

**Found by:** testing of earlier fixes.

**Symptom:** After one query with a slow condition on `stores` had timed out, every query timed out, also after both
hubs were restarted.

**Cause:** The leader sent each filter of the last hour to a hub at every version, whether or not it had ever been
resolved. Each request took one more worker, and nothing could interrupt it.

**Fix:** The leader resolves ahead only the filters whose last evaluation succeeded. A hub runs one evaluation for each
filter, replies after 3 s with those that are done, and interrupts one that nobody has asked for in 8 s. Fragments and
dictionary expressions at hubs and sites are now interrupted with their query too, through `CancellationScope`.

**What failed on the way:** nothing.

**Cost:** A query with a slow filter asks again every few seconds.

**Test:** `CrashSuspectsTest.forgetsTheUnresolvedFilterOfAnEndedQuery`, `FilterEvaluatorTest` and
`StatementLimitsTest.cancellingAnEnclosingScopeInterruptsAStatement`.
