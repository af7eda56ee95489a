# An interval with a decimal comma was imported as another value

**Found by:** testing of the sources.

**Symptom:** `1,5 hours` became 29 hours. `1.02:03:04` and `1h30` were misread too.

**Cause:** These are PostgreSQL's readings of a number without a unit. The check against them required only one unit in the whole text.

**Fix:** Each number needs its own unit, unless it is whole days before a time. A decimal comma, a point before a colon, negative days before an unsigned time, and Go's `-1h30m` are refused. A stored default keeps its value.

**What failed on the way:** The first check still accepted `1.02:03:04`.

**Cost:** Files and transactions with such spellings are refused, and must be corrected.

**Test:** `ValueParserTest.refusesAnIntervalWithANumberThatHasNoUnit` fails without the fix.
