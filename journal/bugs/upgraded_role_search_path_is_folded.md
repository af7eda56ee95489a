# A role's stored `search_path` named another schema after the upgrade

**Found by:** testing of the upgrade, before this change was released.

**Symptom:** A role with `search_path = "Finance"` read `public.budget` after the upgrade.

**Cause:** 4b4bc3cf stored the value without its quotes, and sessions now [fold unquoted names](search_path_selects_other_table.md).

**Fix:** The reader of earlier entries and snapshots quotes each name.

**What failed on the way:** Nothing.

**Cost:** None. A path in a defined user's settings is the operator's own text, and needs the changelog's step.

**Test:** `RoleSettingsMigrationTest` fails without the fix. The reproduction passes.
