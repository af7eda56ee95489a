# A CSV value under a blank name was dropped

**Found by:** testing of operations.

**Symptom:** Under the header `id,amount,` the row `1,1,50` imported 1.00. A column whose name was blank got its default.

**Cause:** Unnamed fields were ignored, whatever they held.

**Fix:** They must be empty after the last name, and between names if the file omits a column. Leading row labels, as pandas writes them, are still ignored.

**Cost:** A final column of notes needs a name.

**Test:** `ExactImportTest.refusesValueUnderBlankName`.
