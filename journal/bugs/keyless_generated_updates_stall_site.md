# Steady writes to a table without a key and with a generated column stall the site

**Found by:** testing of the PostgreSQL source.

**Symptom:** Before PostgreSQL 18, a table has no primary key, and a generated value that the stream does not determine, such as a date in the writer's time zone. Under steady writes, the site read the table again and again, and confirmed no version.

**Cause:** Each such row requested a repair, and a row during the repair discarded it.

**Fix:** Inserts are fixed. One scan finds the stored values of all recent rows by their other columns, and serves every insert that its snapshot shows.

Updates and deletes stay open. The stream omits the old value, PostgreSQL no longer has it, and the site needs it to find the row. They still need a repair, which a steady rate discards. The site then [follows its other tables](../suspended-tables.md), and tries again after five times the duration of the failed attempt. Only that table stays behind.

**What failed on the way:** Committing each repair before the next such row was rejected. The site would then read the whole table, and send it to its hubs, for every update. Finding the old row by its other columns was designed, and not built: a row that is overwritten before the scan needs a placeholder, and equal rows with different generated values cannot be told apart.

**Cost:** A sequential scan of the table for each batch of inserts.

**Test:** `GeneratedColumnsTest.followsInsertsWithoutAKeyAndWithoutARepair` fails without the fix. So does `followsOtherTablesDuringSteadyUpdatesWithoutAKey` without the suspension. `followsSteadyUpdatesWithoutAKey` is expected to fail. It now requires the table itself to become readable, under updates that never end.
