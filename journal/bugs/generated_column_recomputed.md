# A generated column had other values than in PostgreSQL

**Found by:** the connector tester.

**Symptom:** The site's value differed after a function was replaced, under another time zone, or in a partition with its own expression.

**Cause:** The site evaluated the root's current expression in its own session.

**Fix:** It takes the stream's value on PostgreSQL 18, and otherwise reads the stored value by key. For a table without a key, it reads the table again if the expression depends on settings, a function was replaced or a partition overrides it. If a keyed row was overwritten before the site looked, and its expression is of such a kind, no version ends until the stream has replaced that row.

**What failed on the way:** Waiting for a heartbeat after the lookup would never end under steady updates, so the rows are tracked by key. One race is not closed: a row is rewritten with equal inputs under other settings, with a heartbeat between the two commits, and before the site looks. That cannot be told from a subtransaction's row, so the earlier version has the later value.

**Cost:** A row waits until its commit is visible. A row without a key, an overwritten one and that of a subtransaction need a second query. Merged transactions appear together, at the last one's version. Over 10,000 such rows make the site read the table again. In one run with 50 updates a second of one row and 10 ms of latency, a user-defined expression stalled the site, and three queries failed after 8 s; they took at most 1.2 s before. With `net * 2` they took 3 s, 5 s and over 8 s. The likely causes are the second query, and that no version ends while the site is one update behind. That is not repaired.

**Test:** `SourceValuesTest.keepsGeneratedValuesThatDependOnTheWriter`, `keepsGeneratedValuesOfAReplacedFunction` and `SourceVersionsTest.noVersionHasARecomputedValue` fail on the earlier code.
