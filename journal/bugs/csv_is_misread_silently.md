# Four CSV forms were misread

**Found by:** testing of storage.

**Symptom:** `1,234E+03` became 1234000, `""` was NULL or empty text depending on the order of rows, and rows of empty text were dropped.

**Cause:** An exponent did not rule out a thousands separator. One data line decided whether every field is quoted. Quoted text counted as blank.

**Fix:** A number with an exponent has no groups. The whole file decides the quoting. Blank text is a value.

**What failed on the way:** The first version kept rows of NULLs in site tables too, which contradicts the skipping of empty rows. See csv_empty_rows_become_null_rows.md.

**Cost:** A file with `""` may be read once more.

**Test:** `ExactImportTest.readsCsvExactly`, which fails on the earlier code. The reproduction script passes.
