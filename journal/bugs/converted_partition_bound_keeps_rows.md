# A dropped partition's rows stayed, if another bound converted to the same value

**Found by:** testing of the PostgreSQL source.

**Symptom:** A `varchar` column was declared `char(5)`, and the table had list partitions for `'a'` and `'a '`. After the first was dropped, the site kept its rows.

**Cause:** A repair keeps the rows within the remaining partitions' bounds, which it converts to the declared type. `char(n)` and `jsonb` convert different texts to one value.

**Fix:** Text bounds are used only for a column that is declared as `text`, `varchar` or an enum.

**What failed on the way:** The first reproduction had a row in the padded partition, which the site rightly refuses. That partition must be empty.

**Cost:** With another declared type, adding or removing a partition needs a new copy.

**Test:** `SourcePartitionsTest.dropsAPartitionWhoseBoundIsConvertedToThatOfAnother` fails without the fix.
