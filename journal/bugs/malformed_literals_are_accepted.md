# Some literals that PostgreSQL refuses are accepted

**Found by:** a comparison with PostgreSQL 15.

**Symptom:** `date '2026-03/08'`, `interval 'p1d'`, `interval '1 s 1:30'`, `time '10:30 +99'`, a UUID with misplaced hyphens and a number after a Unicode space all have a value. The offset `+05:99` in a timestamp counted as `+06:39`.

**Cause:** The parsers are regular expressions for the common forms, and are more lenient than PostgreSQL's division of the text into fields.

**Fix:** The parsers divide text into the same fields as PostgreSQL; see [the design](../literals-and-zones.md).

**What failed on the way:** The first fix refused only offsets with over 59 minutes or seconds.

**Cost:** New queries with such literals fail, as in PostgreSQL.

**Test:** `BoundaryAgreementTest.refusesMalformedLiterals` and `LiteralAgreementTest`.
