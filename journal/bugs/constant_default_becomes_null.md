# A constant default was ignored unless it was a bare literal

**Found by:** the storage tester and the operator tester.

**Symptom:** An omitted column with `DEFAULT DATE '9999-12-31'` or `(0)::numeric(10,2)` got NULL.

**Cause:** The parser took every form that it did not recognize for no default, and skipped casts.

**Fix:** `ConstantDefaults` evaluates literals, casts, arrays and four operators, with PostgreSQL's rounding. It refuses any other constant. A default that calls a function is skipped as before.

**What failed on the way:** nothing.

**Cost:** A schema with `DEFAULT 'infinity'` or a division is refused. An existing cluster gets the newly recognized defaults with its next schema change, and stored NULLs remain.

**Test:** `SchemaParserTest.evaluatesConstantDefaultsAsPostgresDoes` compares 21 forms with PostgreSQL, and fails on the earlier code. Both reproduction scripts pass. The one that replaces a column at each step was adapted to pass `--allow-drop`.
