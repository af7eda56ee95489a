# Three queries waited for minutes

**Found by:** an earlier run, recorded in [cluster-runs.md](../cluster-runs.md).

**Symptom:** Three queries waited 112 to 140 s.

**Cause:** It was inferred in that record, and not confirmed.

**Fix:** A query takes its aggregate unless that is larger than the columns, and a site stops throttling a transfer once a query awaits it.

**What failed on the way:** The run with 64 sites has not been repeated, so the cause remains unconfirmed.

**Cost:** None.

**Test:** `HubStoreTest.queryWaitsForABackgroundTransferOnlyIfItsAggregateIsLarger` covers the inferred cause.

## Long waits in the promise check

One run of `bench/promises` with `--faults overlapping` had waits of 70 to 110 s. Four more runs, with seeds 1 to 4, had at most 30 s, and each long wait ended with its fault.

With all nodes on 3 busy cores, seed 1 had waits of up to 237 s. A killed site needed almost 2 minutes to return, since the check restarts nodes one at a time and each took 30 s or more. Over 600 queries waited for it, and the next site failed 10 s later. They then finished at about 10 a second, and no rule was violated. The first run's record is gone, so the same cause is only likely there.
