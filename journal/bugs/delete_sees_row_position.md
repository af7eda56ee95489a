# The condition of a DELETE saw a hidden column

**Found by:** a comparison with PostgreSQL.

**Symptom:** `DELETE FROM t WHERE to_jsonb(t) = '{"a": 2}'` deleted nothing, since the row also had `pg_row_position`.

**Fix:** `*` omits that column.

**Test:** `saved_tables.sql` fails without the fix.
