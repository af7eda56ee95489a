# A hub's reference copy removed the other zero

**Found by:** testing of the documented claims.

**Symptom:** Of two rows that differed only in `0` and `-0`, in a table without a key, a hub removed the one that the
source had kept.

**Cause:** A removal ended the oldest row that was equal, not identical.

**Fix:** A removal ends an identical row. Only if some removal of a batch has none are floats matched by equality, since
stored zeros can have lost their sign. The stored copy has format version 2, and one of version 1 is discarded if a
reference table has floats and no key.

**What failed on the way:** nothing.

**Cost:** One more query for each batch of removals from a table with floats.

**Test:** `HistoryTableTest.removesTheIdenticalZeroOrElseAnEqualOne` and
`ReferenceStoreTest.aStoredCopyOfTheFirstFormatIsKeptUnlessATableHasFloatsAndNoKey`.
