# Edge values of a transaction are changed

**Found by:** testing of storage

**Symptom:** `-0.0` lost its sign, `0.0000001` became `1E-7` in text, and equal `numeric[]` or `jsonb` keys gave two
rows. A huge interval could not be read.

**Cause:** Numbers passed through `BigDecimal`. The merge decoded a float key from its sort key, and compared the other
keys as text.

**Fix:** The parser keeps a number's text. The merge sorts by a copy of a float key, and ignores trailing zeros in those
keys. The value parser refuses the interval.

**What failed on the way:** Nothing.

**Cost:** None. Rows with equal keys from before the upgrade stay until that key is written again.

**Test:** `TransactionParserTest.keepsTheSpellingOfNumbers` and
`StoreSchemaChangeTest.replacesTheRowOfAnEqualKeyWithTheNewSpelling`.
