# Commits to a table that was added again are deleted

**Found by:** testing of operations

**Symptom:** An offline site acknowledged writes after a table and a column had been dropped and added again. It deleted
them when it reconnected.

**Cause:** The migration dropped whatever the site held, however late it was written.

**First fix:** The catalog records the time of each change. If one migration both drops and adds a name, the rows and values
that were committed after the drop move to the new table or column, at their versions. If some do not fit its types,
they are also written to a file, and the site warns.

**What failed on the way:** Refusing the addition until every site has seen the drop was rejected, since one offline
store would block it.

**Cost:** The boundary follows the site's clock. At a site that misses both changes, a clock error can misplace the
commits within that error of the drop.

**Fix:** That boundary lost other commits, so the refusal [replaced it](../name-reuse.md).

**Test:** `NameReuseCheckTest` and `ReusedNamesTest`.

The reproduction drops a table or column, which now needs `--allow-drop`. It passes in a copy that adds this option, with the same trigger and expected values. Since the addition is now refused while the hubs are down, that copy starts them and repeats it before the transaction.
