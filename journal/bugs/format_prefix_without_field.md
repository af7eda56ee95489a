# A date format kept a `TM` or `FM` that no field followed

**Found by:** random queries against PostgreSQL 15.

**Symptom:** `to_char` and `to_date` read `YYYYTMM` as a year, `T` and a month. PostgreSQL reads a year, the prefix `TM` and the letter `M`.

**Cause:** The format's parser accepted `TM` only before a field, and `FM` neither before quoted text nor at the end.

**Fix:** A prefix is consumed before any element.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `BoundaryAgreementTest.formatDropsAPrefixWithoutAField`.
