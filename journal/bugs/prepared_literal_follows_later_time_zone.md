# A prepared statement's timestamptz literal followed a later time zone

**Found by:** testing of clients.

**Symptom:** After `SET TimeZone`, `tz < '2026-01-01 12:00'` in a prepared statement selected other rows than in PostgreSQL. A cursor showed its instants in the zone of `DECLARE` instead of that of `FETCH`.

**Cause:** Each execution compiles the text again, in the current zone.

**Fix:** A prepared statement records its zone, in which its literals are parsed. Parameters, casts and results use the current one. A portal converts its remaining `timestamptz` values if the zone has changed.

**What failed on the way:** Nothing.

**Cost:** The query log has a new field, only in entries whose two zones differ.

**Test:** `SessionStateTest.preparedStatementKeepsTheTimeZoneOfItsLiterals` and `cursorShowsItsRowsInTheZoneOfEachFetch`.
