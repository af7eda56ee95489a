# A parameter of `INSERT ... SELECT` took the unit of its interval column

**Found by:** a comparison with PostgreSQL 15.

**Symptom:** `INSERT INTO t SELECT $1` with `200` stored 200 minutes in a temporary table's `interval minute` column. PostgreSQL reads 200 seconds, and stores 3 minutes.

**Cause:** The query returns an untyped literal and an untyped parameter alike as `text`, and each was converted as a literal.

**Fix:** A column that is only a parameter is read as `interval` before the qualifier applies.

**What failed on the way:** Nothing.

**Cost:** Such an `INSERT` fails with 0A000 if a parameter and the text for that column both lie between two `*` items.

**Test:** `SessionStateTest.intervalColumnGivesNoUnitToAParameter`.
