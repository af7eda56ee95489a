# A temporary table's `bpchar` key allowed duplicates

**Found by:** a differential test of temporary tables.

**Symptom:** `'a'` and `'a '` were both inserted, where PostgreSQL raises 23505.

**Cause:** Keys of a character type without a length were compared with their padding.

**Fix:** They are compared without it.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SessionStateTest.characterKeyIgnoresItsPadding`.
