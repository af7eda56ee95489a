# set-user kept only the last grant on a table

**Found by:** testing of operations, by reading.

**Symptom:** `--table sales=a --table sales=b` granted only `b`.

**Cause:** The option was a map, in which a repeated key replaces the value.

**Fix:** The grants add up.

**Cost:** None.

**Test:** `UserCommandsTest.mergesGrantsOnOneTable`, which fails if a grant replaces the earlier one.
