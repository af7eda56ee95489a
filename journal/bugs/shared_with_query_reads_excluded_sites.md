# A WITH query with two references read sites that the query excludes

**Found by:** testing of the hubs.

**Symptom:** A float sum by site in a `WITH` query was referenced twice, for sites 1 and 2. With site 3 down, the query failed with 08006. Commit 9749675 answers it.

**Cause:** Since the fix for `with_query_references_see_different_rows`, `CommonTable` materializes a query whose evaluations can differ, and no outer condition reached its scan.

**Fix:** `FilterPushdown` pushes the disjunction of the references' conditions into the shared query, including the conditions that joins imply. As in any subquery, they do not pass a limit or a window function.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SharedWithQueryTest.keepsTheSiteFiltersOfAFloatSum`, which fails on the earlier code. `decomposition/common-tables.sql` compares the answers with PostgreSQL.
