# `least` of reals lost the sign of zero, and an inverted float frame was always empty

**Found by:** random queries against PostgreSQL 15.

**Symptom:** `least(r, 1::real)` was `0` for `-0`. `RANGE BETWEEN 0 PRECEDING AND 0.1 PRECEDING` over the key 1e16 had no rows, and has the peers in PostgreSQL.

**Cause:** DuckDB compares reals by their sort keys and decodes the result from one. Carpool took an inverted frame for empty at every finite key, although both bounds can round to one float.

**Fix:** The extreme of reals is the first argument that equals DuckDB's result. Where both bounds are equal, the frame has the rows at that bound.

**What failed on the way:** Nothing.

**Cost:** `least` and `greatest` of reals need a `CASE`.

**Test:** `BoundaryAgreementTest.extremeOfRealsKeepsTheSignOfZero` and `invertedFrameHasRowsWhereItsFloatBoundsRoundAlike`.
