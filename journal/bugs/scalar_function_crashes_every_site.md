# One query crashes every site, and again after each restart

**Found by:** testing of the guards.

**Symptom:** `SELECT max(length(lpad(card, 1000000, 'x'))) FROM sales` ended every site with `OutOfMemoryError`. With `repeat` in the select list, the hubs ended one after another.

**Cause:** `pg_call` kept the results of a whole vector of 2,048 rows on the heap, and only the length of one result had a limit. Arguments, the elements of a split or parsed array, the list of a regular expression's matches and the caches of patterns were not measured. DuckDB's own `replace` could multiply two lengths for a whole vector.

**Fix:** results go to DuckDB in small batches, and their total for a vector has a limit. `EvaluationBudget` measures arguments before they are copied, and results and elements before they are allocated. It refuses a call that needs over a third of the heap with 54000, and runs large calls one at a time. `TextGrowth` sends a `replace` that can enlarge its input much to Java. The pattern caches are bounded by size.

**What failed on the way:** the first estimate counted only characters and elements. With heaps of 256 and 512 MiB, a padding of emoji, many numbers like `1e900` in a JSON value or an array, and `to_json` of control characters still ended a node. `ArgumentMemory` now counts exponents and escapes, and results count in UTF-8.

**Cost:** the query above gets 54000 on a small node. Calls that need over about 1% of the heap wait for each other.

**Test:** `FunctionLimitsTest.oversizedVectorIsRefused`, `oversizedResultsAreRefused` and `resultsOfSeveralBatchesKeepTheirRows`.
