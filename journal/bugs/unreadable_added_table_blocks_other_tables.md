# One unreadable added table blocked the others

**Found by:** testing of earlier fixes.

**Symptom:** A granted table was refused too, and after a lost disk the whole site.

**Cause:** Any defect left out all added tables, and none during a copy.

**Fix:** `AddedTables` checks and publishes each added table separately, also for a new copy. An added table may lack a column.

**What failed on the way:** nothing.

**Cost:** More catalog reads while a table is left out.

**Test:** `SourcePartitionsTest.leavesOutOnlyTheUnreadableAddedTableAlsoInANewCopy`, which fails on the earlier code. The reproduction script passes.
