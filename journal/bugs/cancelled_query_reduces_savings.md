# A cancelled query reduced the savings

**Found by:** testing of the console.

**Symptom:** Cancelling a query that waited for a store took the saving from 47% to 22%.

**Cause:** The estimate with sharing counted every planned cover, and the one without only answered queries.

**Fix:** A cover counts when the first query that reads it is answered.

**What failed on the way:** nothing.

**Cost:** A cover that only a cancelled query fetched counts as free for later queries.

**Test:** `SchedulerReporterTest.cancelledQueryLeavesTheSavingsUnchanged`.
