# A plain regular expression failed on a column of long texts

**Found by:** testing of clients.

**Symptom:** `regexp_replace(body, '^(.*)order (\d+)(.*)$', '\2')` over 2,500 texts of 16 kB failed with 54001. Commit 9749675 answers it.

**Cause:** The limit of 20 s applied to a whole vector of 2,048 rows, since nothing else could stop a function.

**Fix:** Functions now [see the interrupt](java_function_outlives_query.md), so the limit applies to each value, and the query's timeout bounds the total.

**What failed on the way:** Nothing.

**Cost:** None. The matcher's speed is [another bug](regex_on_long_texts_times_out.md).

**Test:** `FunctionCancellationTest.timeoutAppliesToEachValue`.
