# Two statements revealed hidden names

**Found by:** testing of roles.

**Symptom:** After a schema change had dropped a column of a granted view, the reader's error listed every column that the view reads, including those of its filter. `CREATE TABLE IF NOT EXISTS` succeeded in another user's schema exactly if the name existed there.

**Cause:** Only the errors of a running query were withheld, and not the binder's. The name was looked up before the privilege on the schema.

**Fix:** The binder names nothing under an owner's rights. The privilege is checked first, as in PostgreSQL.

**What held:** 5,760 queries put 16 failing expressions in 20 positions over 18 granted views, whose hidden rows made each expression fail. No hidden row caused an error.

**Test:** `PastVersionIT.grantedViewRevealsNothingThroughAPastVersionOrASchemaChange`, `SavedTableTest.tableAndItsViewsAreHiddenFromOtherAnalysts`.
