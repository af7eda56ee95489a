# A guarded subquery in a FULL JOIN condition was refused

**Found by:** testing of the hubs.

**Symptom:** `FULL JOIN products p ON ... AND coalesce(s.amount, p.price, (SELECT avg(price) FROM products)) > 0` failed
with 0A000. No release has this bug: the fix of `guarded_subquery_fails` introduced it.

**Cause:** The subquery of a `FULL JOIN` condition is evaluated on one input, and its guard made it read both.

**Fix:** If neither input has the columns of the guarded subqueries, they are attached without their guards.

**What failed on the way:** nothing.

**Cost:** Such a subquery can fail on a row for which PostgreSQL skips it.

**Test:** The `FULL JOIN shops s ON s.shop_id = o.shop_id AND coalesce` case of `queries.txt` in
`PostgresAgreementTest`.
