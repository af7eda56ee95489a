# `statement_timeout = '5.5s'` was refused

**Found by:** testing of clients.

**Symptom:** It failed with 22023, and `SHOW` repeated a value such as `60000` as written, where PostgreSQL shows `1min`.

**Cause:** The setting took only digits and a unit.

**Fix:** `DurationText` follows PostgreSQL's syntax, rounding and output. Values above PostgreSQL's limit of 24 days remain valid, since a user's stored defaults may have one.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SessionStateTest.statementTimeoutHasPostgresSyntax`.
