# An offline site's NULL became the default of a column that was added again

**Found by:** testing of operations.

**Symptom:** A column with a default was dropped and added again. An offline site then committed a NULL, which became the new
default when it reconnected.

**Cause:** `LateCommits` moved only values that were not NULL.

**First attempt:** It moves a NULL if the dropped column had a default, since that NULL was explicit.

**What failed on the way:** A stored row does not tell which columns its write omitted. So an omitted column keeps the dropped
column's default, and if that had none, an explicit NULL still gets the new default. That stays open: a fix would
have to store the omitted columns of every row. It changes the stored format, and was not tried.

Moving every NULL was implemented and undone. The test of the open case passed, but `givesTheNewDefaultAfterDefaultNull`
failed. `TransactionParser` turns an omitted column and an explicit NULL into the same change, so any rule over the stored rows
is wrong for one of them.

**Fix:** All of that is deleted. [A name returns only after every site has applied its drop](../name-reuse.md), and a site that still spans both changes exports the table and fences itself.

**Cost:** Each site must connect between the drop and the addition.

**Test:** `EmbeddedSchemaIT`, `NameReuseCheckTest` and `ReusedNamesTest`.
