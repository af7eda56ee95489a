# A merged aggregate assumed a false dependency

**Found by:** a profile of a cold burst. In one run of eight, each store checked a dependency on all of its rows, which took 2 CPU-seconds for 17 million rows.

**Symptom:** Answers stayed right. But a site that finds such a dependency false fails the transfer. The leader then plans the query again, and stops sharing daily counts of distinct receipts for that table.

**Cause:** `RequestGroupMerger` added another distinct count, such as that of promotions, to a count of receipts by date, and kept the claim that each counted value determines the date.
A random planner test shows that. The profile does not name the dependency, so the same cause is inferred for it.

**Fix:** An aggregate with determined keys takes no distinct count of values that are not known to determine them.

**What failed on the way:** A test with one daily count of items did not merge.

**Cost:** Such counts keep their own transfer.

**Test:** `PlannerTest.mergedAggregateAssumesNoDependencyOfAnotherDistinctCount`.
