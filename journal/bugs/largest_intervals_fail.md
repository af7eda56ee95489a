# The largest intervals failed

**Found by:** testing of clients.

**Symptom:** `interval '-9223372036854775808 us'` failed with 22023. From 1,000,000,000 hours on, `max` and a correlated subquery failed with 22007. An overflow in a subtraction had 22003 instead of 22008.

**Cause:** DuckDB cannot read the least number of microseconds, or its own text of ten digits of hours.

**Fix:** Both texts are split into two fields before DuckDB reads them, and its overflow errors of intervals map to 22008.

**What failed on the way:** Signed hours before a negative clock time were negated twice.

**Cost:** One replacement for each interval that is read back from text.

**Test:** `BoundaryAgreementTest.keepsTheLargestIntervals`.
