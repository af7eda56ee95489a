# A schema change deleted values without a confirmation

**Found by:** testing of the documented claims.

**Symptom:** `set-schema` with a renamed column deleted the only copy of its values.

**Cause:** A drop was a step like any other.

**Fix:** `set-schema` and `apply` list the tables and columns that an embedded site would lose, and change nothing without `--allow-drop`.

**What failed on the way:** nothing.

**Cost:** Scripts that drop something need the option. `PUT /v1/catalog` is not guarded.

**Test:** `LocalClusterFilesTest.requiresConfirmationOnlyForValuesOfEmbeddedSites`, which uses a new method and so was not run on the earlier code. The reproduction script passes.
