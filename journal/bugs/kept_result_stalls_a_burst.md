# Kept results stalled a burst after a popular product had moved

**Found by:** `bench-shard` on 32 stores at 112b7a6f. No release had it.

**Symptom:** The repeated burst had a median of 8.1 s, against 0.44 s for its first run. The answers were right.

**Cause:** A kept result catches up inside its query, if the rows of the changed keys cost less than its scan. That test counted the result's own
sites and dates. The work then used the selections that aggregates share, which have the whole shard and four weeks. A result of one store and a
week could so gather 128 times the rows that it had paid for. That took 14 of the burst's 39 CPU-seconds, in the planning stage, which runs ahead of all other tasks.
The maintenance of the next version took 6 more, and could occupy every worker.

**Fix:** A result uses the shared selections only if it can pay for all of their rows, and otherwise searches its own sites and dates.
Maintenance leaves a quarter of the workers to queries.

**What failed on the way:** The in-process benchmark never showed it, probably because its segments are not replaced, so the rows of a key stay cached.
The cause comes from the profile and the code.

**Cost:** More results search by themselves.

**Test:** `KeptResultTest.resultsOfFewSitesAndDatesMatchSqlAfterProductsMove` checks the answers of both paths. No test bounds the work.
