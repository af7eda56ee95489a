# Six scalar results differed from PostgreSQL's

**Found by:** testing of clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `SELECT random(), generate_series(1, 3)` repeated one value | `Stage` evaluated its steps in the order of the select list | In a stage with a volatile call, the steps that the set-returning functions do not need follow them |
| `quote_literal(false)` was `'f'` | It used the output function | The argument is cast to text |
| `concat_ws` and `format` kept the padding of a first argument of type `char(n)` | All arguments were padded | The first is cast to text |
| `CASE ... THEN text ELSE varchar END` was text | String results kept their own types | They are cast to the common type |
| `extract(year ...)` of 1 BC was 0 | DuckDB has a year 0 | Years and ISO years below 1 are decremented |
| `generate_series` with a step column of 0 returned no rows | Only a constant step was checked | The SQL checks each row's step |

**Cost:** `extract(year ...)` has one more comparison and subtraction for each row.

**Test:** `BoundaryAgreementTest`: `evaluatesVolatileCallsAfterExpansion`, `convertsToText`, `skipsYearZero` and
`checksTheStepOfEachRow`.
