# An import accepted a misspelled added column

**Found by:** testing of operations.

**Symptom:** A header with `discounts` gave `discount` its default.

**Cause:** A file may predate an added column, so that column was always optional.

**Fix:** A file that omits a column may have no unknown field, except dropped columns and those in `import.ignored_fields`.

**What failed on the way:** The first fix required the column only if a field had a similar name. It took `rebate` for an extra field.

**Cost:** An older file with extra fields needs that setting.

**Test:** `ExactImportTest.omitsAddedColumnOnlyIfEveryOtherFieldIsIgnored`.
