# A parameter declared as an enum or as character was evaluated as text

**Found by:** testing of clients.

**Symptom:** `$1 >= 'silver'` was false for `gold`.

**Cause:** An enum's OID counted as undeclared, and `bpchar` became `varchar`.

**Fix:** An enum is looked up by its OID at each execution, and `bpchar` stays `character`. A temporary table checks its enums' labels.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `ChangedSchemaSessionTest` and `SessionStateTest.characterParameterIgnoresItsPadding`.
