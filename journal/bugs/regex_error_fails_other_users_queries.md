# One user's regular expression failed other users' queries

**Found by:** testing of the guards.

**Symptom:** Queries without a regular expression failed with 54001 when they shared a window with one that exceeded the
backtracking limit.

**Cause:** A valid pattern counts as infallible, so it joined a shared cover, whose error reached every reader. The
columnar engine also evaluates an expression on other queries' dictionary values, and shielded a query from that only
for class 22.

**Fix:** A read whose cover fails with an error of class 22 or 54, or runs out of memory, fetches its own definition on
its own dates, without retention. A retained aggregate whose update fails so is dropped at that site. The engine leaves
an expression to SQL after the same errors.

**What failed on the way:** nothing.

**Cost:** The other queries of such a cover transfer unshared bytes.

**Test:** `StoreFallbackTest.errorOfACoverFailsOnlyTheFragmentThatCausesIt` and
`ColumnAggregatorTest.errorOnAFilteredDictionaryValueIsUnsupported`.
