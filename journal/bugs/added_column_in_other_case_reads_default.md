# An added column in another letter case read its default

**Found by:** a try of the fix of [added_table_in_other_schema_counts_as_empty](added_table_in_other_schema_counts_as_empty.md).

**Symptom:** A store added `"Discount"` where the schema has `discount`. Queries read the default for 30 days.

**Cause:** The search for namesakes covered only tables.

**Fix:** It covers columns too.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `AbsencesTest.refusesAnAddedColumnInAnotherLetterCase` fails without the fix.
