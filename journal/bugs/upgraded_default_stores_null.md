# After an upgrade, DEFAULT now() still stored NULL

**Found by:** a review of the known bugs (A2).

**Symptom:** A cluster that 77df4f52 had created stored NULL for an omitted column with `DEFAULT now()`, until an operator applied the schema file again.

**Cause:** That release's catalog has no trace of such a default; see [function_default_stores_null](function_default_stores_null.md).

**Fix:** `cluster up` compares the catalog with the cluster's schema file, and applies the file if it has such a default that the catalog lacks.

**What failed on the way:** A deployment's nodes do not have the schema file, so it still needs the `cluster apply` of the upgrade steps. Refusing every omitted column under an old catalog would break correct writers.

**Cost:** One more request in `cluster up`.

**Test:** The last step of `EmbeddedSchemaIT`. It calls the new method, so it has no run without the fix.
