# The schema parser skipped statements that change tables and enums

**Found by:** testing of operations.

**Symptom:** `ALTER TYPE ... ADD VALUE`, `DROP TABLE`, `INHERIT` and a default for a misspelled name had no effect, and gave no error.

**Cause:** The parser skipped every `ALTER` and `DROP` that it did not know.

**Fix:** It refuses them. The early drops of `pg_dump --clean`, and defaults of views and excluded columns, are still skipped.

**Cost:** Such a schema file must be edited.

**Test:** `SchemaParserTest.namesCauseOfError`.
