# A view's timestamptz literal followed the reader's time zone

**Found by:** testing of the documented claims.

**Symptom:** A view that was created in Europe/Berlin had other rows in UTC.

**Cause:** A view stored its text without its creator's zone.

**Fix:** A view stores that zone, and its literals are parsed in it.

**What failed on the way:** nothing.

**Cost:** A view from an earlier release has no zone, and behaves as before until it is replaced.

**Test:** `SessionStateTest.viewKeepsTheTimeZoneOfItsLiterals`.
