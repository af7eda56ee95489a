# A query read the wrong table after a swap that was undone

**Found by:** the promise check, in its first run with swaps of saved tables.

**Symptom:** Two answers to one text had the same version and different rows. A loader swapped the names of two tables every few seconds, and the first query ran through two of those swaps.

**Cause:** The log accepted an answer if each of its names had the same definition at the query's end as at its start. The second swap had restored the names, but the answer's version lay between the two.
A repeatable-read transaction compared the states before and after its first query in the same way.

**Fix:** Both also ask `Redefinitions`, which already dated each name's last replacement for past versions. The query runs again below the first swap, and the transaction gets 40001 for that name.

**What failed on the way:** Running every query again after any change of a definition needs no history, but would repeat or fail queries for unrelated tables.

**Cost:** A query runs twice if its table is swapped twice meanwhile, as it already did for one swap.

**Test:** `RelationVersionsTest.queryIsReadBelowASwapThatIsUndoneBeforeItEnds` and `transactionDoesNotResolveANameThatWasSwappedBackAfterItsVersion` fail without the fix.
