# INSERT into a temporary table applied explicit casts

**Found by:** testing of clients.

**Symptom:** With swapped columns, 17 was stored as `true` and `true` as 1. PostgreSQL fails with 42804.

**Cause:** Each value was wrapped in `CAST`, without a check of its type.

**Fix:** A boolean or numeric column takes only its own category or a string. Strings stay accepted, since a query's untyped literal has the type `text`. A `VALUES` row with a subquery or an enum cast is not checked.

**What failed on the way:** 5,000 rows of parameters took 19 s, since the binding of each row listed the types of all parameters. Only a description lists them now.

**Cost:** Each `VALUES` row is bound twice.

**Test:** `SessionStateTest.insertAppliesNoExplicitCast`.
