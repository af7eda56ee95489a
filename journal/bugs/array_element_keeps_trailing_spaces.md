# An array element kept unescaped trailing spaces

**Found by:** a comparison with PostgreSQL 15.

**Symptom:** `'{a\\ }'::text[]` had a space after its backslash, which PostgreSQL drops. Spaces after an escaped space were kept too.

**Cause:** `ArrayText` took every run of spaces after a backslash for an escaped one.

**Fix:** It reads the escapes from left to right.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `BoundaryAgreementTest.arrayElementKeepsOnlyItsEscapedTrailingSpaces`.
