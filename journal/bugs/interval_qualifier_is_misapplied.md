# A cast ignored or misapplied an interval qualifier

**Found by:** an observation in testing, confirmed against PostgreSQL 15.

**Symptom:** `ARRAY[iv]::interval day[]` kept the hours. `'1'::text::interval day` was `1 day`, and is `00:00:00` in PostgreSQL. `interval second(1)` was a syntax error. `CREATE TEMP TABLE ... AS` dropped the qualifier, so later inserts were not truncated.

**Cause:** The cast of an array never read the qualifier. The scalar cast made it the unit of any constant string, while PostgreSQL does so only for an untyped literal. A column could not record a qualifier.

**Fix:** Only an untyped literal takes its unit from the qualifier. Qualified arrays and `second(p)` fail with 0A000. Columns record the last field of their qualifier.

**What failed on the way:** The first fix made `COPY` read `3` in an `interval day` column as 0, since it passes values as parameters. It now passes literals to such columns.

**Cost:** A cast to a qualified array is refused even if it would change no element.

**Test:** `BoundaryAgreementTest.intervalQualifierGivesItsUnitOnlyToAnUntypedLiteral` and `refusesIntervalQualifiersThatItCannotApply`; `SessionStateTest.tableFromAQueryKeepsIntervalQualifiers` and `intervalColumnGivesItsUnitToUntypedInput`.
