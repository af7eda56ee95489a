# Decorrelating subqueries in the compiler

## Problem

Correlated subqueries went to DuckDB as written. `NULL <> x` counted as a match, `1 month` stood in for `30 days` and `0` for `-0`, `grouping()` was NULL over no rows, and `random()` ran once for each distinct value. An outer column in a window or an outer join was an error. Some of this persists with every optimizer pass disabled.

## Options

| Option | Result |
| --- | --- |
| One workaround for each fault | Not built. Six faults in one component suggest more. |
| Semi and anti joins for `EXISTS` | Not used: duckdb/duckdb#23932 reports wrong rows with a residual condition. |
| Evaluate each subquery for the distinct outer values, with ordinary joins, aggregates and windows | Chosen. It also replaced the expansion of `FULL` joins. |

- Floats, intervals and numerics of variable scale are matched by their text. The first version kept the type `numeric` for that text, and a recursive `UNION` then merged the rows of `1.0` and `1.00`.
- An empty grouping set gets a padding row through `UNION ALL`, which needs no outer join and works for `ROLLUP` too.
- A volatile call gets the outer row's number as an operand. PostgreSQL's own count depends on whether it plans a Memoize node, so the tests disable that.
- A lookup by primary key in `VALUES`, or by columns of both inputs of a join, is still a correlated equality in the generated SQL.

## Cost

Milliseconds on four stores, median of three constants, in one run of each version at a load average of 60 to 69. The versions differ in much more than this change.

| Query | 0ee5987 | Now |
| --- | --- | --- |
| `EXISTS` within a receipt, 30 days | 131 | 186 |
| Stock without sales, 30 days | 159 | 208 |
| Lines above their product's average, one day | 599 | 815 |
| Lateral top 3 of each product, one day | 129 | 198 |

## Would the tests have found the faults?

`EdgeValuesTest` at its default size and seed, copied to 0ee5987 without the newer column types:

| Rule | Queries drawn | Differences | Kinds |
| --- | --- | --- | --- |
| `correlated_query` | 200 | 34 | NULL operands, equal values, grouping sets, windows, outer joins |
| `constant_query` | 30 | 5 | Equal constants |
| `equality_query` | 80 | 1 | `mode` |
| `window_query` | 30 | 2 | `-0` lost in a sort; a repeated key, but only after the rule drew related keys |
| `statistics_query` | 30 | 18 | NaN and infinity |
| `volatile_query` | 15 | 5 | `random()` |
| `recursive_query` | 10 | 1 | `numeric` |

On a 0ee5987 cluster, `shared_constant_query` gave queries each other's values.

The random tests also found, and these are fixed: padding lost in arrays of `char(n)`, the sign of a zero average, an unguarded operand of `OR`, the last digit of `date_part`, and a needless refusal in `FULL JOIN`.
