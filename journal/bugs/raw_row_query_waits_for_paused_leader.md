# A query for raw rows waited for a paused leader

**Found by:** testing of the core.

**Symptom:** It took 2.8 s, against 1.5 s for other queries.

**Cause:** Admission waited until the old leader's connection closed.

**Fix:** The wait ends when the leader changes.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `RawRowAdmissionTest`.
