# A missing semicolon after ALTER TABLE dropped the next table

**Found by:** testing of restores.

**Symptom:** The schema was accepted without the table that followed. So it was without an unlogged table after any statement.

**Cause:** Only the code that skips the rest of a statement looked for the next one, and not the code that skips an action.

**Fix:** The one method that skips tokens refuses the start of a statement that creates or alters a table.

**What failed on the way:** Nothing.

**Cost:** Files with such mistakes must be corrected. PostgreSQL refuses them too.

**Test:** `SchemaParserTest.refusesTextThatItWouldOtherwiseSkip`, four of whose cases fail on the earlier code. The reproduction script passes.
