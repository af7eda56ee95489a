# A reused query id got another user's rows

**Found by:** testing of earlier fixes.

**Symptom:** After a restore, an analyst's query took over the hub's run of a lost query with the same id.

**Cause:** A restored log assigned its ids again.

**Fix:** Each submission carries a lower bound for its id, which a restarted coordinator takes from the clock. That also covers a restore of every node, of which there is no witness.

**What failed on the way:** nothing.

**Cost:** After the first restart of a coordinator, ids have 12 digits.

**Test:** `CoordinatorFailureTest.restoredCoordinatorsServeOnceTheLossIsAcceptedAndReuseNoId`.

The reproduction passes in a copy that runs `cluster confirm-restore` when the coordinator asks for it, with the same trigger and expected values.
