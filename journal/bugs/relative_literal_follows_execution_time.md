# `'now'` and `'today'` changed with each use of a view or a prepared statement

**Found by:** an observation in testing, confirmed against PostgreSQL 15. Testing of clients found it in views.

**Symptom:** PostgreSQL fixes these literals when it parses the statement, so `d = 'today'` selected other rows on a later day.

**Cause:** Each execution compiles the text again, with the current time.

**Fix:** Views and prepared statements, including catalog queries, record their time beside their zone. Parameters and clock functions use the current time. A view from an earlier release has no recorded time, and behaves as before.

**What failed on the way:** Nothing.

**Cost:** Views and the log entries of prepared statements have a new field. 

**Test:** `SessionStateTest.preparedStatementAndViewKeepTheTimeOfTheirLiterals`.

**Later (W21):** PostgreSQL 15 keeps the literals through `INSERT`, `COMMENT` and DDL on other tables. It renews them after `ALTER TABLE`, `CREATE OR REPLACE VIEW`, `TRUNCATE`, `GRANT` or `ANALYZE` on a relation of the statement, after `CREATE SCHEMA`, and under another `search_path`. `RelativeLiterals` now renews them when a definition, the schemas or the path have changed. `TRUNCATE`, `GRANT` and `ANALYZE` still do not; autovacuum runs the last at any time, so no program can rely on either value. `SessionStateTest.ddlOnItsRelationsRenewsTheLiteralsOfAPreparedStatement` tests it.
