# A default's cast and ALTER DOMAIN were ignored

**Found by:** testing of operations.

**Symptom:** `DEFAULT 1.6::integer` gave 1.60, and a domain kept its first default.

**Cause:** The parser skipped both.

**Fix:** Casts are evaluated; see constant_default_becomes_null.md. An ALTER DOMAIN that changes a default or NOT NULL is refused.

**What failed on the way:** nothing.

**Cost:** Such a domain must be declared in its final form.

**Test:** `SchemaParserTest.evaluatesConstantDefaultsAsPostgresDoes` and `refusesTextThatItWouldOtherwiseSkip`, which fails on the earlier code. The reproduction script passes.
