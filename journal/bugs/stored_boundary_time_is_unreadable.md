# A stored time at the end of the calendar could not be selected in another zone

**Found by:** testing of clients and connectors.

**Symptom:** `9999-12-31 23:59:59+00`, a common value for "no end", failed with 22008 east of UTC, and `0001-01-01 00:00:00+00` west of it. A stored `24:00` failed with 0A000 in the binary format.

**Cause:** A source checks the year in UTC, and the output checked it again in the session's zone. The binary and Parquet encoders parsed the text as a Java time.

**Fix:** An instant of the years 1 to 9999 is written as PostgreSQL writes it, also on `10000-01-01` or `0001-12-31 BC`, and that text is valid input. The encoders read a time as microseconds.

**What failed on the way:** A tester found that JSON then ended in `TBC` instead of ` BC` (`boundary_instant_has_wrong_json`), which is fixed. A cast of such an instant to a local `date` or `timestamp` still fails with 22008, as does `24:00` in a binary array or an expression.

**Cost:** None.

**Test:** `BoundaryAgreementTest.lastInstantOfYear9999IsShownEastOfUtc` and `firstInstantOfYear1IsShownWestOfUtc`, and `BinaryFormatTest`, fail without the fix.
