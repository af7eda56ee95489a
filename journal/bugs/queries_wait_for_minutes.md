# Three queries waited for minutes

**Found by:** an earlier run, recorded in [cluster-runs.md](../cluster-runs.md).

**Symptom:** Three queries waited 112 to 140 s.

**Cause:** It was inferred in that record, and not confirmed.

**Fix:** A query takes its aggregate unless that is larger than the columns, and a site stops throttling a transfer once a query awaits it.

**What failed on the way:** The run with 64 sites has not been repeated, so the cause remains unconfirmed.

**Cost:** None.

**Test:** `HubStoreTest.queryWaitsForABackgroundTransferOnlyIfItsAggregateIsLarger` covers the inferred cause.
