# A LIKE pattern keeps a site's scan threads after its query has timed out

**Found by:** testing of the guards.

**Symptom:** a few queries with `LIKE '%_%_%_%_%_%_%_%_%_%_%_%_%_%_x0'` timed out, but the site or the hubs stayed busy, and other users got no answers.

**Cause:** DuckDB's `LIKE` backtracks at each `%` of a pattern that has a `_`. Its time is exponential, and an interrupt takes effect only between vectors.

**Fix:** `LikePattern` leaves a pattern to DuckDB's `LIKE` only if it has no `_` or at most one inner `%`. Other constant patterns go to DuckDB's regular expressions, which do not backtrack. Patterns that are not constant, or have over 1,000 characters, go to a Java matcher that backtracks only to the latest `%` and checks a deadline.

**What failed on the way:** nothing.

**Cost:** none was measured. The queries above are now answered.

**Test:** `FunctionLimitsTest.likeWithManyWildcardsIsAnswered` and `PatternAgreementTest.randomLikePatternsAgree`.
