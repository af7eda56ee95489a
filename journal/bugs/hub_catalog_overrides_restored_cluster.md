# Empty hubs make a restored cluster drop a column again

**Found by:** testing of operations

**Symptom:** The restored sites deleted the column that the restore was meant to bring back.

**Cause:** A hub's saved catalog lies outside its data directory, and outlived it.

**Fix:** A hub with an empty data directory starts from the catalog of its `node.json`, and gets any newer one from the
leader. [Hubs that keep their data](intact_hubs_repeat_drop.md) are a separate case.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `LiveCatalogTest.aHubForgetsItsSavedCatalogWithItsDataDirectory`.

The reproduction drops a table or column, which now needs `--allow-drop`. It passes in a copy that adds this option, with the same trigger and expected values.

The reproduction passes in a copy that runs `cluster confirm-restore` when the coordinator asks for it, with the same trigger and expected values.
