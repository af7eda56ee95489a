# An added table in another schema counted as empty

**Found by:** a review of the known bugs (W11).

**Symptom:** A store created an added table in a schema outside the site's search path. Sums silently lacked that store for 30 days.

**Cause:** The site took every added table that it did not find for one that the store had yet to create.

**Fix:** The catalog query also looks for that name in the other schemas, in any letter case. Such a namesake ends the rollout: queries of the table fail until the site finds it, or it is declared absent. The status names the namesake.

**What failed on the way:** Nothing.

**Cost:** One scan of `pg_class` for each absent table and catalog check. Stores that share a database, each in its own schema, must create an added table together. A table under an unrelated name still counts as not yet created.

**Test:** `AbsencesTest.refusesAnAddedTableWithANamesakeUntilItIsDeclared` fails without the fix. `SchemaChangeIT` expected the old answer, and now expects the refusal.
