# After an upgrade, an old schema file blocked changes of users

**Found by:** a review of [the stricter schema parser](missing_comma_in_schema_loses_data.md).

**Symptom:** `cluster remove-user` and `set-user` failed with a syntax error in a `schema.sql` that release 9749675 had accepted.

**Cause:** Both commands parsed the file, only to check the users' `tables`.

**Fix:** `set-user` checks the changed user against the cluster's catalog. `remove-user` needs no schema.

**What failed on the way:** Nothing.

**Cost:** `cluster apply` and `cluster configure` take the schema from the file, so it must still be corrected for them.

**Test:** `UpgradeIT.keepsUsersAndViews`.
