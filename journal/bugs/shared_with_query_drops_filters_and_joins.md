# A materialized WITH query lost the filter or join above it

**Found by:** testing of client sessions.

**Symptom:** A query that used one `WITH` query twice could lose its `WHERE` condition or a join. No release has this
bug: the fix of `with_query_references_see_different_rows` introduced it.

**Cause:** The first reference was replaced by a scan afterwards, and recognized as a projection that starts with its
first column. The projections that add a subquery's guard or a row marker start with that column too, and were replaced
with everything below them.

**Fix:** The first reference is a `With` operator with a unique name, which no other step of the binder merges or
imitates.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** The `LIMIT 8` and `rank() OVER (ORDER BY name)` cases of `queries.txt` in `PostgresAgreementTest`.
