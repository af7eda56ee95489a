# A default that cannot be evaluated refused the whole schema

**Found by:** testing of client sessions.

**Symptom:** A dump with `DEFAULT 'infinity'` could no longer be used, even for PostgreSQL sources, which need no default.

**Cause:** The fix of constant_default_becomes_null refused the schema, where only a row that omits the column needs the value.

**Fix:** The column records why its default has no value. Only an upsert or a file that omits it, or its addition at an embedded site, is refused.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SchemaParserTest.refusesOnlyTheUseOfAConstantDefaultThatItCannotApply` and `UnsupportedDefaultTest`, which use a new method and so were not run on the earlier code.
