# `lag` returned 0 for -0 beside a window that sorts by the same value

**Found by:** random queries against PostgreSQL 15.

**Symptom:** `rank() OVER (ORDER BY x), lag(x) OVER (ORDER BY id)` lost the sign of a float zero.

**Cause:** Both calls read one column. DuckDB restores a sorted column from its sort key, in which both zeros are equal.

**Fix:** Arguments and keys have separate columns.

**What failed on the way:** Nothing.

**Cost:** A value with both uses is held twice.

**Test:** `BoundaryAgreementTest.windowArgumentKeepsTheSignOfZero`.
