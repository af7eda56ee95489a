# nullif changed the type of a real or a date

**Found by:** testing of SQL.

**Symptom:** `nullif(weight, 0)` of the `real` 0.1 was 0.10000000149011612.

**Cause:** The result had the common type of both arguments. In PostgreSQL it has the left operand type of the chosen
`=` operator, and some of those compare mixed types.

**Fix:** `Conditionals.convertToLeftOperand` follows those operators for numbers, dates, timestamps and strings.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** The `nullif` cases of `expressions.txt` in `PostgresAgreementTest`.
