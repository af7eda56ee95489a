# The memory guard refused statements that used little memory

**Found by:** a review of the guard, and confirmed with a unit test.

**Symptom:** A statement failed with 54000 if the process's memory passed its limit during both of its runs, whichever statement had caused that.

**Cause:** Repetitions ran one at a time, but beside the first runs of new statements, and beside each other after a wait of 10 s. So a second oversized query was enough.

**Fix:** Only the newest of the statements during which the memory grew is interrupted. The others are interrupted if it grows further in the 500 ms before the repetition, or after six such interruptions without a refusal. A statement that is interrupted beside others gets a third run.

**What failed on the way:** The first fix interrupted them all, and made new statements wait for a third run. A later test showed that this stalled a hub for 10 s at a time, took 50 s to refuse an oversized query, and still failed a long one. A second version interrupted older statements unless the memory had returned below the limit, but the allocator keeps freed memory for seconds.

**Cost:** If the cause is an older statement, the memory grows further before it is stopped. A statement that starts just after an oversized one in three successive runs is still refused.

**Test:** `StatementLimitsTest.olderStatementOutlastsAnOversizedOne` and `repetitionBesideAnotherStatementIsNotRefused`. On a cluster, oversized queries were refused within 12 s, short ones waited at most 1.6 s, and a long one succeeded in either order of starts. That run also showed [oversized_queries_accumulate_memory](oversized_queries_accumulate_memory.md).
