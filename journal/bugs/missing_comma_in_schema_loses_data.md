# A missing comma changed a key or dropped a column

**Found by:** testing of operations.

**Symptom:** The schema was accepted with another primary key, or without a column.

**Cause:** The parser skipped every unknown token after a column's first constraint.

**Fix:** It reads the grammar of column constraints, and refuses anything else. It also refuses a missing semicolon before ALTER TABLE, and an addition to an undeclared table.

**What failed on the way:** nothing.

**Cost:** Files with such mistakes must be corrected.

**Test:** `SchemaParserTest.refusesTextThatItWouldOtherwiseSkip`, which fails on the earlier code. The reproduction script passes.
