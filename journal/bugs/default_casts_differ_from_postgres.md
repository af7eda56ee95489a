# Some casts in a constant default gave another value than PostgreSQL

**Found by:** a comparison of the schema parser with PostgreSQL.

**Symptom:** `numeric DEFAULT 1.23456789::real` was 1.2345679 instead of 1.23457. A `character` value kept its padding as text, `-0.0` was a negative float zero, `jsonb` kept its written form as `json`, and `ARRAY['a'] || NULL` was NULL.

**Cause:** The evaluator keeps a value's written text, also where its type would print another.

**Fix:** These conversions follow PostgreSQL. An array's `||` with NULL counts as an operator that is not evaluated.

**What failed on the way:** Nothing. Normalizing every value was ruled out, since common defaults of stored catalogs would appear changed.

**Cost:** None.

**Test:** `SchemaParserTest.evaluatesConstantDefaultsAsPostgresDoes` and `skipsADefaultOnlyIfItCallsAFunction`, which fail on the earlier code.
