# A generated column had other values than in PostgreSQL

**Found by:** testing of the PostgreSQL source.

**Symptom:** The site's value differed after a function was replaced, under another time zone, or in a partition with its own expression.

**Cause:** The site evaluated the root's current expression in its own session.

**Fix:** It takes the stream's value on PostgreSQL 18, and otherwise reads the stored value by key. For a table without a key, it reads the table again if the expression depends on settings, a function was replaced or a partition overrides it. If a keyed row was overwritten before the site looked, and its expression is of such a kind, no version ends until the stream has replaced that row.

A row whose stored version has equal inputs but another transaction's id may be that of a subtransaction, or a later rewrite under other settings. It stays unverified until the stream has passed the WAL position of the read. The function of a user-defined operator counts like any other.

**What failed on the way:** Waiting for a heartbeat after the lookup would never end under steady updates, so the rows are tracked by key. Accepting equal inputs at the next heartbeat gave a version the value of a later rewrite. The first fix also [stalled on busy rows](busy_generated_row_stalls_site.md).

**Cost:** A row waits until its commit is visible. Merged transactions appear together, at the last one's version. Over 10,000 unverified rows make the site read the table again.

**Test:** `SourceValuesTest.keepsGeneratedValuesThatDependOnTheWriter`, `keepsGeneratedValuesOfAReplacedFunction` and `SourceVersionsTest.noVersionHasARecomputedValue` fail on the earlier code, as do `GeneratedColumnsTest.noVersionHasALaterValueOfEqualInputs` and `noVersionHasAValueOfAnOperatorsLaterFunction`.
