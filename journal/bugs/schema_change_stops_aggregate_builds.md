# A widened reference column stopped all builds of aggregates

**Found by:** testing of aggregates. Four testers also saw its `NullPointerException`.

**Symptom:** After the schema change, hubs logged "The selection of aggregates has failed" every second, and built nothing for hours.

**Cause:** `CandidateSearch` added the common dimensions of past reads to every proposal, and asked for their reference versions before checking that the hub can look them up.
That threw for a replaced column, and without reference tables at the version. The exception ended the selection for all shapes.

**Fix:** The search and the builder check first. An error of one seed, build or request rejects only that one.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `OutdatedLookupTest`.
