# A GRANT on an added site table opened an analyst's table of that name

**Found by:** testing of the features for data teams.

**Symptom:** After a schema change had added a name that a saved table already had, an operator's `GRANT` went to the saved table. So did `INSERT`, `DELETE`, `TRUNCATE` and `OWNER TO`.

**Cause:** Only the binder of queries detected that the name had two meanings.

**Fix:** These statements fail with the same 42P07. `ALL TABLES IN SCHEMA` covers both relations. `DROP` and `RENAME`, which end the conflict, still mean the saved one.

**What failed on the way:** Refusing the schema change was rejected, since any analyst could then block one.

**Test:** `RoleBoundariesTest.nameOfASavedTableAndOfAnAddedTableIsAmbiguous`.
