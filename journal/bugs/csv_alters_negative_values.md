# The CSV download changed negative values

**Found by:** testing of the console.

**Symptom:** `interval '-3 days'` and `'-5'::jsonb` were exported with a leading apostrophe.

**Cause:** Every value of a non-numeric type that began with a sign counted as a formula.

**Fix:** Intervals, JSON, dates and timestamps cannot hold a formula, and are exported unchanged. So is a text that is just a signed number.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `checkExportOfNegativeValues` in `cli/src/test/browser/query-checks.js`, which `OperationsIT` runs in Chromium. It fails against 9749675.
