# A bit string was read as a decimal number

**Found by:** testing of the PostgreSQL source.

**Symptom:** A `bit(3)` value of `101`, declared as `integer`, became 101 instead of 5.

**Cause:** The site parsed the source's text as the declared type.

**Fix:** It reads bits as an unsigned binary number. The column's fingerprint changes, so an upgraded site reads the table again.

**What failed on the way:** nothing.

**Cost:** One repair of each table with such a column.

**Test:** `SourceValuesTest.readsBitsAsABinaryNumber` fails without the fix.
