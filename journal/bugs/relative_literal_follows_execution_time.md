# `'now'` and `'today'` changed with each use of a view or a prepared statement

**Found by:** an observation in testing, confirmed against PostgreSQL 15. Testing of clients found it in views.

**Symptom:** PostgreSQL fixes these literals when it parses the statement, so `d = 'today'` selected other rows on a later day.

**Cause:** Each execution compiles the text again, with the current time.

**Fix:** Views and prepared statements, including catalog queries, record their time beside their zone. Parameters and clock functions use the current time. A view from an earlier release has no recorded time, and behaves as before.

**What failed on the way:** Nothing.

**Cost:** Views and the log entries of prepared statements have a new field. PostgreSQL parses a prepared statement again after DDL or `ANALYZE` on its tables, which renews the literals; Carpool never does.

**Test:** `SessionStateTest.preparedStatementAndViewKeepTheTimeOfTheirLiterals`.
