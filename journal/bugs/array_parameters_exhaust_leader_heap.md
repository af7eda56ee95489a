# array_parameters_exhaust_leader_heap

**Found by:** a tester, with 30 connections that each ran `sale_id = ANY($1)` over their own 100,000 integers.

**Symptom:** After 5 to 7 answers, a coordinator with a heap of 512 MiB exited with `OutOfMemoryError`.

**Cause:** Admission allowed 200 million characters of active queries, whatever the heap. The leader holds the compiled form of each until it finishes. A heap histogram showed 3.1 million literals, and about 25 bytes for each character in all.

**Fix:** `QueryTextLimit` admits the text of long queries up to a quarter of the heap, at 32 bytes a character. Its last fifth is for users without a long query, and one query always fits. The rest are refused with 53000. Queries below 8,192 characters do not count.

**What failed on the way:** The first version counted views too, and so [refused a burst](burst_on_long_view_is_refused.md). A smaller `CHARACTERS_PER_SLOT` would also have inflated the backlog, which counts slots.

**Cost:** The reproduction now gets 4 answers and 26 refusals; with retries, all 30 are answered. A burst of 2,000 queries with 8,192 to 16,383 characters each needs a heap of 2.5 GiB to be admitted whole. Simultaneous submissions at different coordinators can exceed the limit, since each sees only its own before they commit.

**Test:** `QueryTextLimitTest` and `QueryTableTest.countsTheTextOfLongQueriesUntilTheyFinish` cover the new parts. Only the reproduction, on real processes, covers them together; it failed before the fix.
