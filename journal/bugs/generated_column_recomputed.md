# A generated column had other values than in PostgreSQL

**Found by:** the connector tester.

**Symptom:** The site's value differed after a function was replaced, under another time zone, or in a partition with its own expression.

**Cause:** The site evaluated the root's current expression in its own session.

**Fix:** It takes the stream's value on PostgreSQL 18, and otherwise reads the stored value by key. For a table without a key, it reads the table again if the expression depends on settings, a function was replaced or a partition overrides it.

**What failed on the way:** One case remains before version 18: if a row's inputs change again before the site looks, the earlier value no longer exists. The version in between then has the evaluated one, and the next change corrects it.

**Cost:** A row waits until its commit is visible. A table without a key needs a second query for each row.

**Test:** `SourceValuesTest.keepsGeneratedValuesThatDependOnTheWriter` and `keepsGeneratedValuesOfAReplacedFunction` fail on the earlier code. The reproduction script passes. `SourceLimitsTest.overwrittenGeneratedValueIsExact` is expected to fail.
