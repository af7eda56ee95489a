# `mode()` of a constant failed

**Found by:** testing of clients.

**Symptom:** `mode() WITHIN GROUP (ORDER BY v)` failed with XX000, 22023 or 42846 if `v` was constant.

**Cause:** DuckDB checks a constant argument of `mode` as if it were a percentile fraction.

**Fix:** The mode of a value without columns is computed as its minimum.

**What failed on the way:** The first test passed without the fix, since it had no site table.

**Cost:** None.

**Test:** `DecompositionTest.computesTheModeOfAConstant`.
