# burst_on_long_view_is_refused

**Found by:** a tester, within minutes of the fix of [`array_parameters_exhaust_leader_heap`](array_parameters_exhaust_leader_heap.md).

**Symptom:** An idle coordinator of 512 MiB refused 113 to 144 of 300 short queries on a view of 25 KB.

**Cause:** `QueryTextLimit` charged each query for the text of its views and the file lists of its saved tables, at a rate that was measured on lists of integers.

**Fix:** Only a query's own SQL and parameters count.

**What failed on the way:** Nothing.

**Cost:** Views count only against `admission.max_active_queries`, as before. A burst on a view with a very long list of literals may therefore still exhaust the heap; that was not tried. Long queries that wait for an offline site do count, since they hold their memory.

**Test:** `QueryTableTest.doesNotCountALongViewAsTheTextOfItsQueries`.
