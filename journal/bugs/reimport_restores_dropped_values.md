# An automatic import restores dropped values

**Found by:** the operator tester

**Symptom:** After a lost disk, a site served the old values of a column and a table that had been dropped and added
again.

**Cause:** It read its old files with the current schema.

**Fix:** The site keeps its first import's catalog beside the marker, imports under that, and migrates. Without that
file, it is fenced if the rows differ from the summary that its hubs hold. A recovery with `import` still uses the
current schema, since its files are a new export.

**What failed on the way:** Nothing.

**Cost:** One more file beside the marker.

**Test:** `StoreSchemaChangeTest.repeatedImportFollowsTheSchemaChangesSinceTheFirst`.

The reproduction drops a table or column, which now needs `--allow-drop`. It passes in a copy that adds this option, with the same trigger and expected values.
