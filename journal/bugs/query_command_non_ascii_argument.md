# Arguments were corrupted without a UTF-8 locale

**Found by:** testing of clients.

**Symptom:** A query for `jalapeño` counted 0 rows under `LC_ALL=C`.

**Cause:** The JVM decoded its arguments as ASCII.

**Fix:** The launcher uses `C.UTF-8` if the locale is ASCII or not installed. An argument that still cannot be decoded is refused.

**What failed on the way:** nothing.

**Cost:** SQL with U+FFFD must come from standard input.

**Test:** `OperationsIT.queryArgumentIsUtf8WithoutAUsableLocale`, which was not run on the earlier code. The reproduction script passes.
