# A missing comma after a table constraint dropped the key or a column

**Found by:** a review of the fix for [column constraints](missing_comma_in_schema_loses_data.md).

**Symptom:** `CHECK (id > 0) PRIMARY KEY (id)` gave a table without a key, so its upserts appended. `PRIMARY KEY (id) note text` lost the column. So did a missing comma or `ADD` in `ALTER TABLE`, and a parenthesis that ended the columns early. A valid `ALTER CONSTRAINT` was refused.

**Cause:** The parser skipped everything up to the next comma or semicolon, and read `CONSTRAINT` as a column name.

**Fix:** It reads the grammar of table constraints, knows the first word of each action, and refuses a second action without a comma.

**What failed on the way:** Nothing.

**Cost:** Files with such mistakes must be corrected. PostgreSQL refuses them too.

**Test:** `SchemaParserTest.refusesTextThatItWouldOtherwiseSkip` and `readsEveryFormOfTableConstraintAndOption`, which fail on the earlier code.
