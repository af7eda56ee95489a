# A view read a dropped column as NULL, and kept old types in the catalog

**Found by:** testing of clients and testing of operations.

**Symptom:** A sum became NULL after a column in an inactive `CASE` branch was dropped. A widened column kept its old type in `information_schema`.

**Cause:** Used columns came from the folded plan, and types were stored once.

**Fix:** The binder records every column that the text names. Naming a missing column fails also in a view that was stored earlier. `ViewTypes` describes views again after a schema change.

**What failed on the way:** nothing. The reproduction script drops a column, so it was rerun as a copy that passes `--allow-drop`.

**Cost:** The first catalog read after a schema change binds every visible view.

**Test:** `ChangedSchemaSessionTest`.
