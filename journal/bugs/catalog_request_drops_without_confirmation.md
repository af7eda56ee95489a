# `PUT /v1/catalog` dropped values without a confirmation

**Found by:** a review of `--allow-drop`.

**Symptom:** A request that omitted a column deleted its values.

**Cause:** Only the commands checked for drops.

**Fix:** A drop needs `"allow_drop": true`. Otherwise the request gets 400 with the list.

**What failed on the way:** Nothing.

**Cost:** A coordinator does not know the sites' sources, so it asks for every drop.

**Test:** `HttpApiTest.catalogDropsTablesOnlyWithConfirmation`.
