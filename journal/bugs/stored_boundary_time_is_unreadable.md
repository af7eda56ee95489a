# A stored time at the end of the calendar cannot be selected in another zone

**Found by:** testing of clients and connectors.

**Symptom:** `9999-12-31 23:59:59+00` fails with 22008 east of UTC, and `0001-01-01 00:00:00+00` west of it. A stored `24:00` fails with 0A000 in the binary format.

**Cause:** A source checks the year in UTC, and the output checks it again in the session's zone. The binary encoder parses the text as a Java time.

**Open:** No attempt was made. The text, binary and Parquet encoders must accept the years 0 and 10000, and 24:00.

**Test:** `BoundaryAgreementTest.lastInstantOfYear9999IsShownEastOfUtc` is expected to fail.
