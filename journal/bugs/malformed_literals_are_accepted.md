# Some literals that PostgreSQL refuses are accepted

**Found by:** a developer, by comparison with PostgreSQL 15.

**Symptom:** `date '2026-03/08'`, `interval 'p1d'`, `interval '1 s 1:30'`, `time '10:30 +99'`, a UUID with misplaced hyphens and a number after a Unicode space all have a value. The offset `+05:99` in a timestamp counted as `+06:39`.

**Cause:** The parsers are regular expressions for the common forms, and are more lenient than PostgreSQL's division of the text into fields.

**Fix:** An ISO offset with over 59 minutes or seconds in a date or timestamp fails with 22008; PostgreSQL has 22009. The bug is open for the other forms.

**What failed on the way:** No fix was tried for those, since it would replace the parsers of dates and intervals.

**Cost:** None.

**Test:** `BoundaryAgreementTest.refusesAnOffsetWithOver59MinutesOrSeconds`. `refusesMalformedLiterals` is expected to fail.
