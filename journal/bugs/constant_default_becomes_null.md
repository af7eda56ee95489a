# A constant default was ignored unless it was a bare literal

**Found by:** testing of storage and testing of operations.

**Symptom:** An omitted column with `DEFAULT DATE '9999-12-31'` or `(0)::numeric(10,2)` got NULL.

**Cause:** The parser took every form that it did not recognize for no default, and skipped casts.

**Fix:** `ConstantDefaults` evaluates literals, casts, arrays and four operators, with PostgreSQL's rounding. A row cannot omit a column with any other constant. A default that calls a function is skipped as before.

**What failed on the way:** The first version refused whole schemas, and ignored casts to bit strings. See infinity_default_refuses_schema.md and bit_string_default_is_read_as_decimal.md.

**Cost:** An upsert must give a value to a column with `DEFAULT 'infinity'` or a division. An existing cluster gets the newly recognized defaults with its next schema change, and stored NULLs remain.

**Test:** `SchemaParserTest.evaluatesConstantDefaultsAsPostgresDoes` compares 21 forms with PostgreSQL, and fails on the earlier code. Both reproduction scripts pass. The one that replaces a column at each step was adapted to pass `--allow-drop`.
