# Empty CSV rows became rows of NULLs

**Found by:** testing of operations.

**Symptom:** A spreadsheet's trailing rows added NULLs to a table without NOT NULL.

**Cause:** Such a row was kept as data, as by COPY.

**Fix:** Trailing ones are skipped, unless they consist of commas; see csv_final_null_rows_are_dropped.md. One that precedes other rows is ambiguous, and is refused with its line.

**What failed on the way:** nothing.

**Cost:** An export whose rows may be wholly NULL needs another column, such as a row number. Without one, its trailing rows of NULLs are skipped if it has one column or another separator.

**Test:** `ExactImportTest.refusesRowThatMayBeEmptyOrNulls` and `readsCsvExactly`, which fails on the earlier code. The reproduction script passes.
