# Some valid SQL fails with another SQLSTATE than 0A000

**Found by:** the clients tester, and a developer.

**Symptom:** `array_to_json(a, true)`, `array_position` with a start, `width_bucket` with an array, `bool_or(NULL)` and an outer query's whole row in a subquery fail with class 42. Date formats such as `01-JAN-26` and `20260308T093000`, and `'today'::text::date`, fail with 22007.

**Cause:** Carpool lacks these forms, and has no list of PostgreSQL's overloads or date formats that would tell them from invalid input.

**Fix:** None, so the bug is open. Each case is an explicit error.

**What failed on the way:** No fix was tried, since it would add functions and syntax.

**Cost:** None.

**Test:** `BoundaryAgreementTest.answersOrRefusesRareForms` is expected to fail.
