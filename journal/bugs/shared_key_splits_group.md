# A primary key that two sites share split a group

**Found by:** a review of the limits in the docs.

**Symptom:** `SELECT id, total FROM orders GROUP BY id` returned two rows for one `id`, if two sites had that key.

**Cause:** The binder adds a column that a grouped primary key determines to the grouping. A site enforces a key only among its own rows, so a key without the site column determines nothing across sites.

**Fix:** `SharedKeyCheck` fails the query with 21000 if the added columns have split a group. It applies only if neither the key nor the grouping has the site column.

**Options:** Requiring the site column is simpler, but refuses right queries on keys that are unique across sites, which the docs allow. Taking `min` of the column and comparing the sites needs a minimum of every type, and also fails if both sites have the same value.

**What failed on the way:** Counting the groups of each key failed `GROUPING SETS (id, id)`, which repeats each group. The check now compares two counts.

**Cost:** Two window functions in the residual of such a query. A top N of it fetches all groups.

**Test:** `SharedKeyTest`.
