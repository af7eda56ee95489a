# The date 0001-01-01 failed in zones east of UTC

**Found by:** testing of clients.

**Symptom:** With `TimeZone = Europe/Berlin`, `to_char`, `date_trunc` and `age` of a stored 0001-01-01 failed with
`22008`. The last hours of 9999-12-31 failed west of UTC.

**Cause:** The value is converted to `timestamptz`, and the check of the year applied to the instant in UTC.

**Fix:** The stored text of a `timestamptz` may lie one day outside the years 1 to 9999. The Java implementations of
`extract` and `to_char` number 1 BC as PostgreSQL does, since such an instant now reaches them.

**Test:** `BoundaryAgreementTest.convertsTheFirstAndLastDatesInEachZone` and `readsFieldsOfTheDayBeforeYearOne`.
