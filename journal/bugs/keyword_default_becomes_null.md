# A constant default with a keyword operator became NULL

**Found by:** a comparison of the schema parser with PostgreSQL.

**Symptom:** A constant default with `NOT`, `AND`, `OR`, `IS`, `CASE`, `AT TIME ZONE`, `COLLATE` or a prefix operator was skipped, although it calls no function. A nested `ARRAY` was skipped, or became an array of texts.

**Cause:** The evaluator took all syntax that it did not know for a function call.

**Fix:** It parses these forms, and treats them like other operators that it cannot evaluate: a row that omits the column is refused.

**What failed on the way:** Nothing.

**Cost:** A writer that omitted such a column must now supply it.

**Test:** `SchemaParserTest.skipsADefaultOnlyIfItCallsAFunction`, nine of whose cases fail on the earlier code.
