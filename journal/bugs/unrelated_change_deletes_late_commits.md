# An unrelated schema change made an offline site delete commits from after a drop

**Found by:** testing of operations.

**Symptom:** A table was dropped, an offline site committed a row to it, another table changed, and the first was added
again. The site deleted the row when it reconnected.

**Cause:** `LateCommits` took the catalog version before the addition for that of the drop.

**First attempt:** The catalog records the version that last dropped each table and column.

**What failed on the way:** Nothing. Drops by an earlier release have no record, and keep the old estimate.

**Fix:** All of that is deleted. [A name returns only after every site has applied its drop](../name-reuse.md), and a site that still spans both changes exports the table and fences itself.

**Cost:** Each site must connect between the drop and the addition.

**Test:** `EmbeddedSchemaIT`, `NameReuseCheckTest` and `ReusedNamesTest`.
