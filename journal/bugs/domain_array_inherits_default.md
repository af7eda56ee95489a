# An array of a domain inherited the domain's default

**Found by:** a review of the schema parser, and then on a local cluster.

**Symptom:** With `CREATE DOMAIN d AS int DEFAULT 1`, adding a column of type `d[]` stalled the embedded site with 22P02, and its queries timed out. With a `jsonb` domain whose default is `'{}'`, an omitted column became an empty array, where PostgreSQL has NULL.

**Cause:** The column copied the domain's default, which is a value of the element type.

**Fix:** An array of a domain starts without a default.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SchemaParserTest.arrayOfADomainDoesNotInheritItsDefault`, which fails on the earlier code.
