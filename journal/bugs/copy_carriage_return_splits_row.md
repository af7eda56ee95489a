# COPY FROM split a line at a lone carriage return

**Found by:** testing of clients.

**Symptom:** One malformed line was loaded as two rows.

**Cause:** Any line end was accepted on each line.

**Fix:** Every line must end like the first, and the end marker must be alone on its line. Otherwise COPY fails with 22P04.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `SessionStateTest.copyRefusesMixedLineEndsAndAMisplacedEndMarker`.
