# A default that calls a function stored NULL

**Found by:** a review of the known bugs.

**Symptom:** With `DEFAULT now()` or `upper('x')`, an upsert that omitted the column stored NULL. So did adding a column with `DEFAULT current_date`, and omitting a generated column.

**Cause:** The schema parser skipped such expressions, so the column looked like one without a default.

**Fix:** Every default or generation expression that the parser does not evaluate sets `defaultError`. The schema stays valid, and only a use of the default is refused. The detection of function calls is deleted.

**What failed on the way:** Nothing. Evaluating `now()` was not built: a retry and a repeated import would get other values, and each site another one for an added column.

**Cost:** Writers must send such columns. A stored catalog has no trace of the expression, so an upgraded cluster must apply its schema file once.

**Test:** `SchemaParserTest.refusesOnlyTheUseOfADefaultThatIsNoConstant`, `aGeneratedColumnNeedsAValue` and `EmbeddedSchemaIT`.

**Later (A2):** `cluster up` applied the whole schema file if one such default was unrecorded, including edits that nobody had asked it to apply. It now adds only those defaults to the cluster's own tables. `EmbeddedSchemaIT` checks that.
