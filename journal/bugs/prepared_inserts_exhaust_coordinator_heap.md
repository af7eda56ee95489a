# Prepared INSERTs of many literals filled a coordinator's heap

**Found by:** testing of clients, against the fix of [open_cursors_exhaust_heap](open_cursors_exhaust_heap.md).

**Symptom:** One user's pooled connections prepared statements of 5,000 rows each, until the coordinator served nobody.

**Cause:** A prepared statement counted twice its text. A parsed `INSERT` also holds a string for each value and a list for each row, which take about 25 times the text.

**Fix:** Every statement other than a query also counts 64 bytes for each comma and opening parenthesis.

**What failed on the way:** Nothing.

**Cost:** Commas in strings and comments count too, so such statements reach the user's share sooner.

**Test:** `SessionMemoryTest.preparedInsertsOfManySessionsDoNotExhaustTheHeap` fails without the fix. The reproduction passes.
