# A returning site ignored its files of added tables

**Found by:** testing of operations.

**Symptom:** After `remove-node` and `add-site` without `--data`, a table that was added had none of that site's rows, without a warning.

**Cause:** `add-site` replaced the site's import directory with none.

**Fix:** A site that still has its data directory keeps its import directory.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `LocalMembershipIT.returningSiteKeepsItsImportDirectory`, which fails without the fix. The reproduction script passes.
