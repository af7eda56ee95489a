# One slow constant call for each core blocks all compilation at a coordinator

**Found by:** testing of the guards.

**Symptom:** two statements like `SELECT strpos(repeat('a', 4000000), repeat('a', 1000000) || 'b')` occupied both compiler threads for minutes, and no other query was admitted.

**Cause:** the 5 s budget of constant evaluation was checked only between calls, and several functions take the product of their arguments' lengths. `regexp_count` also kept every match.

**Fix:** each constant call runs within an `EvaluationBudget` of 5 s of CPU time. Text searches, `LIKE`, regular expressions and array containment check its deadline as they go, and fail with 54001. `translate` and the trim functions now take linear time, and matches are not kept. At sites and hubs, the calls for one vector have a deadline of 20 s.

**What failed on the way:** the deadline first used the wall clock, and failed a test on an overloaded machine.

**Cost:** a call that starts just within the statement's budget may take 5 s more. A function that needs over 20 s for 2,048 rows fails.

**Test:** `FunctionLimitsTest.slowConstantCallIsRefused`.
