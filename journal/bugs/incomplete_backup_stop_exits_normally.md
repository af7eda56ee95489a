# A coordinator that stopped without a table file exited normally

**Found by:** the project's own records (A9).

**Symptom:** A backup script could not tell that its copy lacked a file of a saved table.

**Cause:** The stop only logged a warning.

**Fix:** The process logs an error and exits with 1 instead of 143. A file that no present table has counts only if a peer holds it.

**What failed on the way:** Nothing.

**Cost:** A stop also fetches the files of past versions. A node that is cut off still cannot know the files of entries that it has not applied.

**Test:** `TableFileCopiesTest.stopReportsAFileThatTheBackupLacks`.
