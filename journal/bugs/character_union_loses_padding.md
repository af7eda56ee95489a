# `char(n) UNION varchar` lost the padding

**Found by:** testing of SQL.

**Symptom:** A value that both operands had was returned as `'ab'`, where PostgreSQL returns the first operand's `'ab  '`.

**Cause:** Equal character values form one group, which showed its shortest text.

**Fix:** A `UNION` with a column of mixed character types keeps the row of its earliest operand. `INTERSECT` shows the left operand's text; PostgreSQL shows that of the input that it expects to be smaller.

**What failed on the way:** Nothing.

**Cost:** One window function over the distinct rows of such a `UNION`.

**Test:** `BoundaryAgreementTest.unionKeepsThePaddingOfItsFirstOperand`.
