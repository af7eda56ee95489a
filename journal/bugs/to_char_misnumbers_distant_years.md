# `to_char` misnumbered the years before 1 and after 9999

**Found by:** testing of clients.

**Symptom:** For a computed date in 166 BC, `YYYY` gave `-165`, `IYYY` gave `7129`, and `BC` gave `AD` or 22008.

**Cause:** Common formats use DuckDB's `strftime`, which numbers such years differently.

**Fix:** Those years go to the Java implementation, which now reads any year that DuckDB writes.

**What failed on the way:** Nothing.

**Cost:** A format with a year evaluates its argument twice. Retained aggregates with such a key are transferred again after the upgrade.

**Test:** `BoundaryAgreementTest.readsFieldsOfDatesOutsideTheSupportedYears`.
