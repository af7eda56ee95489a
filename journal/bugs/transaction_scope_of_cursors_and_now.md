# Cursors survived a rollback, and now() changed within an implicit transaction

**Found by:** testing of clients.

**Symptom:** A cursor returned a row that had been rolled back.

**Cause:** Portals did not record when they were created, and the time was fixed only in a block.

**Fix:** A rollback closes the portals that were created since its transaction or savepoint began. The time is fixed at its first use in any transaction.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `SessionStateTest.rollbackClosesTheCursorsThatItCovers` and `nowIsFixedWithinAnImplicitTransaction`.
