# A CSV file's final rows of NULLs were dropped

**Found by:** the sessions tester.

**Symptom:** The last row of an export by COPY was lost if all its values were NULL.

**Cause:** The fix of csv_empty_rows_become_null_rows skipped every final row without values.

**Fix:** A final row of commas is refused as ambiguous too. Final blank lines and rows of other separators are still skipped, since editors and spreadsheets leave them.

**What failed on the way:** No rule tells the two kinds of file apart, so an export with one column or another separator still loses its final rows of NULLs.

**Cost:** Such a file must be edited.

**Test:** `ExactImportTest.refusesRowThatMayBeEmptyOrNulls`, whose new case was not run on the earlier code. `keepsFinalNullOfAnExportWithOneColumn` is expected to fail. The reproduction script was adapted to accept the refusal, and passes.
