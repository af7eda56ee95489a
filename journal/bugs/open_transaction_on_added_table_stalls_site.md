# An open transaction on an added table stalled the site

**Found by:** testing of earlier fixes.

**Symptom:** Queries on all tables failed until it ended.

**Cause:** The session waited for the table's writers before it followed anything.

**Fix:** After 1 s the session leaves that table out, reports why, and adds it once those transactions have ended.

**What failed on the way:** Leaving out a table that the site had served as absent started a new incarnation, which `SourceDdlTest` noticed. Such a table is [suspended](../suspended-tables.md) instead.

**Cost:** Queries on the added table fail meanwhile.

**Test:** `SourcePartitionsTest.followsOtherTablesWhileAnAddedOneHasAnOpenTransaction`, which fails on the earlier code. The reproduction script passes. `TableSuspensionTest.followsOtherTablesWhileAFormerlyAbsentOneHasAnOpenTransaction` fails without the suspension.
