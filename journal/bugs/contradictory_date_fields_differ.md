# `to_date` differed from PostgreSQL for contradictory fields

**Found by:** a comparison with PostgreSQL 15.

**Symptom:** `to_date('2026 26', 'YYYY YY')` was answered, where PostgreSQL fails. `to_date('26 26', 'YYYY YY')` and `to_date('2026 2 366', 'YYYY MM DDD')` failed, where it answers.

**Cause:** A repeated year was compared after its completion towards 2020, and a repeated fraction after its scaling. A day of the year was checked even if only a part of it was used.

**Fix:** `ScannedFields` follows PostgreSQL in these cases.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `BoundaryAgreementTest.readsContradictoryDateFields`.
