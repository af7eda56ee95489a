# A Parquet timestamp followed the locale's calendar

**Found by:** testing of storage.

**Symptom:** Under fa_IR, 2026-03-01 was imported as 1404-12-10.

**Cause:** The importer set DuckDB's time zone, but not its calendar.

**Fix:** It sets the Gregorian calendar too.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `ExactImportTest.readsZonedTimestampInTheGregorianCalendar`, which fails on the earlier code. The reproduction script passes.
