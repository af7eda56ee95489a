# A CSV file's final rows of NULLs were dropped

**Found by:** testing of client sessions.

**Symptom:** The last row of an export by COPY was lost if all its values were NULL.

**Cause:** The fix of csv_empty_rows_become_null_rows skipped every final row without values.

**Fix:** An empty row that would be valid as a row of NULLs is refused at any position, until `import.empty_rows` says `keep` or `skip`. Empty rows of a table with a `NOT NULL` column, and blank lines in a file of several columns, are skipped.

**What failed on the way:** Refusing only rows of commas still lost rows with one column or another separator. No rule can decide, since COPY and an editor write the same bytes.

**Cost:** An edited file with final empty rows needs the setting if all its columns are nullable.

**Test:** `ExactImportTest.refusesRowThatMayBeEmptyOrNulls`, `refusesFinalBlankLineOfOneNullableColumn` and `treatsEmptyRowsAsDeclared`.
