# A backfill missed the rows that were updated before it

**Found by:** reading the code, and then reproduced in a test, and on a cluster as `updated_rows_hide_added_column_values`.

**Symptom:** The site served a default. The store added the column with another one, and then updated every row. The versions in between kept the site's default.

**Cause:** The comparison saw only the current rows, and found no difference.

**Fix:** The column keeps its earlier versions only if no row was replaced or deleted between the last commit under the default and the end of the comparison. An advance to an earlier version reports all dates of the table as changed, so that no hub reuses an aggregate for it.

**What failed on the way:** Nothing.

**Cost:** A hub that holds such a column of a table with updates copies that site's columns again, also if the defaults agree. So it does after a restart of the site during the comparison.

**Test:** The second case of `ColumnBackfillTest.refusesTheVersionsAtWhichItServedAnotherDefault` fails without the fix.
