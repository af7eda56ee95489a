# A WITH query with two references reads sites that the query excludes

**Found by:** the hubs tester.

**Symptom:** A float sum by site in a `WITH` query was referenced twice, for sites 1 and 2. With site 3 down, the query failed with 08006. Commit 9749675 answers it.

**Cause:** Since the fix for `with_query_references_see_different_rows`, `CommonTable` materializes a query whose evaluations can differ, and no outer condition reaches its scan.

**Fix:** None was tried, so the bug is open. The disjunction of the references' conditions on grouping keys could go into the shared query. The earlier fix stays, since it ended a wrong answer.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SharedWithQueryTest.keepsTheSiteFiltersOfAFloatSum` is expected to fail.
