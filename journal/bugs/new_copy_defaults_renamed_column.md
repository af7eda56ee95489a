# A new copy served the default of a renamed column

**Found by:** testing of operations.

**Symptom:** After a lost disk, `sum(discount)` was 0 instead of an error.

**Cause:** A copy into an empty store counted as the site's first, at which a missing column gets its default.

**Fix:** A copy counts as the first only if the site has no marker, and no hub remembers it.

**What failed on the way:** nothing.

**Cost:** An original column that a store never had is refused after a lost disk, instead of defaulted. A site that is added after the rename cannot know of it.

**Test:** `SourceValuesTest.refusesRenamedColumnAfterDiskLoss`, which fails on the earlier code. The reproduction script passes.
