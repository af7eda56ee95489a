# Six concurrent transactions ended a site

**Found by:** stress testing.

**Symptom:** Six valid transactions of 14 MiB ended a site with a heap of 256 MiB.

**Cause:** The server buffered six bodies of a user whatever its heap, each in an array that doubled, and again in a copy of it.

**Fix:** A user's bodies take at most an eighth of the heap, but at least one body. A buffer grows to the declared length, and the handler gets it without a copy.

**What failed on the way:** Nothing.

**Cost:** A node with a heap under 768 MiB answers 429 earlier.

**Test:** `BodyBudgetTest`. It passes the heap's size to the new constructor, so the run without the fix is that of the reproduction. The reproduction passes with ten times its transactions and connections, 120 on 60, under the same heap. That took 12 minutes on a busy machine.
