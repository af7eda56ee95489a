# A declared time precision was ignored

**Found by:** testing of the documented claims.

**Symptom:** `timestamp(0)` kept fractional seconds, so two upserts of one key gave two rows.

**Cause:** The schema parser discarded the precision.

**Fix:** A column records it, and a new value with more digits is refused, as for `numeric(10,2)`. A delete may still name an earlier key.

**What failed on the way:** nothing.

**Cost:** Writers that relied on the extra digits get 400. An existing cluster enforces the precision after its next schema change.

**Test:** `ExactImportTest.refusesMoreFractionalDigitsThanTheColumnDeclares`, which fails on the earlier code. The reproduction script passes.
