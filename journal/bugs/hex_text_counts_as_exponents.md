# JSON of hashes, UUIDs or bytea was refused at under 1 MB

**Found by:** testing of clients.

**Symptom:** `to_jsonb(array_agg(md5))` of 30,000 rows failed with `54000`. The previous release answered it.

**Cause:** `ArgumentMemory` counted `e` and digits as an exponent in every argument of a function that returns JSON,
and inside the strings of `json[]` elements.

**Fix:** Exponents count only in JSON, in numbers and in text that is cast, and never inside a JSON string.

**Test:** `FunctionLimitsTest.hexadecimalTextIsNotCountedAsExponents`.
