# An import accepted a misspelled added column

**Found by:** the operator tester.

**Symptom:** A header with `discounts` gave `discount` its default.

**Cause:** A file may predate an added column, so that column was always optional.

**Fix:** It is required if an unused field has a similar name. Refusing every unused field would have refused older files with extra columns.

**What failed on the way:** nothing.

**Cost:** A field with an unrelated name is still taken for an extra column.

**Test:** `ExactImportTest.omitsAddedColumnUnlessAFieldResemblesIt`, which fails on the earlier code. The reproduction script passes.
