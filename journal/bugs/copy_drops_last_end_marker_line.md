# COPY FROM dropped a last CSV line `\.`

**Found by:** comparison of SQL with PostgreSQL.

**Symptom:** Without a line end, PostgreSQL stores that line. UTF-8 with a byte order mark was also stored misdecoded under `ENCODING 'LATIN1'`.

**Cause:** The end of the data counted as a line end, and the mark was skipped in any encoding.

**Fix:** In CSV, the marker needs a line end. A mark that contradicts the encoding is refused.

**Test:** `CopyDecoderTest.lastCsvLineIsAnEndMarkerOnlyWithALineEnd` and `byteOrderMarkContradictsAnotherEncoding`.
