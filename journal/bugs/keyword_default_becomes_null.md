# A constant default with a keyword operator became NULL

**Found by:** a comparison of the schema parser with PostgreSQL.

**Symptom:** A constant default with `NOT`, `AND`, `OR`, `IS`, `IN`, `LIKE`, `CASE`, `AT TIME ZONE`, `COLLATE` or a prefix operator was skipped, although it calls no function. A nested `ARRAY` was skipped, or became an array of texts.

**Cause:** The evaluator took all syntax that it did not know for a function call.

**Fix:** A default is skipped only if its tokens have a call or a relative time. With any other that is not evaluated, a row that omits the column is refused.

**What failed on the way:** A first fix parsed each known keyword. A later test showed that it missed `IN`, `BETWEEN`, `LIKE`, `ANY` and subscripts.

**Cost:** A writer that omitted such a column must now supply it.

**Test:** `SchemaParserTest.skipsADefaultOnlyIfItCallsAFunction`, which fails on the earlier code.
