# A recursive query turned `char(n)` into `varchar`

**Found by:** testing of clients and connectors.

**Symptom:** A hierarchy of `char(6)` codes lost its padding, so `LIKE`, comparisons and joins above it lost rows.

**Cause:** The working table drops the modifiers of its types, which made a character type `varchar`.

**Fix:** A character type stays as it is. A recursive term of another type or length fails with 42804, as in PostgreSQL.

**What failed on the way:** Nothing.

**Cost:** Such a mismatched query used to run.

**Test:** The last recursive case of `queries.txt` in `PostgresAgreementTest` fails without the fix. The reproduction passes.
