# A moved cluster directory used its old schema path

**Found by:** testing of operations.

**Symptom:** `set-schema` and `set-user` failed with NoSuchFileException.

**Cause:** `topology.json` has an absolute path.

**Fix:** A local cluster always reads the `schema.sql` of its own directory.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `LocalClusterFilesTest.movedDirectoryUsesItsOwnSchemaFile`, which fails on the earlier code. The reproduction script passes.
