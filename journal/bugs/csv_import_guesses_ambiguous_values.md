# A CSV import guessed the order of 02.03.2026

**Found by:** testing of the documented claims.

**Symptom:** A month-first date with dots was read day first.

**Cause:** Dotted dates defaulted to the day if no value decided.

**Fix:** They are refused like `02/03/2026`, with the name of the setting.

**What failed on the way:** nothing.

**Cost:** Such files need `import.date_order`. Two cases of `FileImporterTest` that relied on the guess now have a deciding date.

**Test:** `FileImporterTest.namesTheAmbiguity`, which fails on the earlier code. The reproduction script passes.
