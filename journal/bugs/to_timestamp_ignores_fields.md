# `to_date` and `to_timestamp` ignored some fields

**Found by:** testing of clients, and a differential test.

**Symptom:** `to_date('2026 53 sun', 'IYYY IW Dy')` returned the Monday of the week. `TZM` without `TZH`, and `MM` beside `DDD`, were ignored. A letter in the format could skip a digit of the text.

**Cause:** The scanner approximated the rules for separators, and kept only the fields of common formats.

**Fix:** `DateTimeScanner` and `ScannedFields` follow PostgreSQL's rules for all fields. 6,000 random formats gave no different value.

**What failed on the way:** Nothing.

**Cost:** None. An offset out of range still gets 22008 instead of 22009.

**Test:** `BoundaryAgreementTest.readsDatesByAFormat`.
