# Some valid SQL fails with another SQLSTATE than 0A000

**Found by:** testing of clients.

**Symptom:** An outer query's whole row in a subquery, `ROWS FROM`, `USING (...) AS` and `make_timestamptz` with a zone fail with class 42. Formats such as `date '01-JAN-26'` and `interval 'P0001-02-03'` fail with 22007.

**Cause:** Carpool lacks these forms, and has no list of PostgreSQL's overloads or date formats that would tell them from invalid input.

**Fix:** `bool_or(NULL)` and the floats `+inf` and `+NaN` are now answered. `array_to_json(a, true)`, `array_position` with a start, `width_bucket` with an array and `'today'::text::date` get 0A000, and so do the four forms that failed with class 42. The bug is open for the input formats, each of which is an explicit error.

**What failed on the way:** No fix was tried for those, since telling them from invalid text needs their parsers.

**Cost:** None.

**Test:** `BoundaryAgreementTest.refusesOverloadsThatOnlyPostgresHas`, `refusesClausesThatOnlyPostgresHas`, `booleanAggregateConvertsAnUntypedArgument` and `readsSpecialFloatsWithAPlusSign`. `answersOrRefusesRareForms` is expected to fail.
