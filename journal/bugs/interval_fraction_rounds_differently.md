# Fractions in an interval literal differed from PostgreSQL

**Found by:** random queries against PostgreSQL 15.

**Symptom:** `interval '1.5 us'` was 2 microseconds instead of 1. `'1:30 1.5 days'` had 12 hours more than in PostgreSQL.

**Cause:** PostgreSQL scales a fraction in floating point and rounds a half towards zero, and its clock time overwrites the time of later fields. Carpool used exact decimals and added all fields.

**Fix:** The parser follows both rules.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `BoundaryAgreementTest.intervalRoundsFractionsAsPostgresDoes`.
