# A source type that differed from the declared one changed values

**Found by:** testing of the PostgreSQL source.

**Symptom:** A double 19.99 was stored as a real, and kept that error after widening. `char(5)` kept its padding as `text`.

**Cause:** The site parsed the source's text without regard to its type.

**Fix:** `TypeConversions` converts from the source's type, also in arrays. A double or an integer must be a real exactly. A `numeric` that was rounded to real is read again when the column is widened.

**What failed on the way:** nothing.

**Cost:** A store with doubles in a column declared `real` stalls until the schema is widened. Affected tables are read again once after the upgrade.

**Test:** `SourceValuesTest.convertsFromTheSourceType`, `readsRoundedColumnAgainAfterItIsWidened` and `SourceTablesTest.refusesInexactConversion`, which fails on the earlier code. The reproduction script passes.
