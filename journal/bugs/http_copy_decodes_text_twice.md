# COPY over HTTP garbled text if it named an ENCODING

**Found by:** testing of clients. Commit 4b4bc3cf has it too.

**Symptom:** With `ENCODING 'WIN1252'`, `POST /v1/statements` stored `Café` as `CafÃ©`. An unpaired surrogate became `?`.

**Cause:** `data` was always encoded as UTF-8, and then decoded in the option's charset.

**Fix:** It is encoded in that charset. A character that it lacks gets 22021.

**What failed on the way:** The first idea was to refuse the option over HTTP. That would have broken working loads of ASCII text.

**Cost:** None.

**Test:** `StatementErrorTest.dataArrivesUnchangedOrIsRefused` fails without the fix.
