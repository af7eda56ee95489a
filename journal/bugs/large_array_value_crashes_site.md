# One long array or jsonb value ended a site

**Found by:** testing of the connectors.

**Symptom:** An `integer[]` or a `jsonb` array of millions of elements ended a site with a heap of 256 MiB, and so did 2 MB of `1e-900`. A `jsonb` key of 60,000 characters stalled a site.

**Cause:** The parsers held objects for each element, and nothing limited the normalized text.

**Fix:** Both write their elements into one buffer, and fail with 54000 once it exceeds the limit of a row. Only an object with unsorted keys holds its members, up to one for each KiB of the heap. A key may be as long as a value.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `ValueParserTest.refusesAValueThatExpandsBeyondARow` and `normalizesJsonbWithLongKeysAndNumbers` fail without the fix.
