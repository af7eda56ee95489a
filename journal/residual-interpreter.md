# Residuals in Java

## Problem

Residuals took 53% of a hub's CPU time for one-store queries. Over 20 rows, DuckDB needs 2.2 ms for one: nearly all of it is
parsing, binding and planning ten nested SELECTs. A hub has about 0.5 ms for the residual and the result together.

## Options

| Option | Outcome |
| --- | --- |
| Cache DuckDB's prepared statements | Not built. A statement belongs to one connection, and names its scans and the reference version in its text. The interpreter leaves 1.5% of the queries to DuckDB. |
| Send the relational plan to the hub | Not built. Half of its calls, and all window functions, are only SQL templates, so the hub would still parse SQL. Each query would carry a tree several times larger than its text. |
| The columnar engine | Not built. It has no sort, join, window or 128-bit decimal. |
| Plan the generated SQL in Java | Chosen. The protocol is unchanged, the text is a ready cache key, and a changed template can only send a query to DuckDB. |

A quarter of an hour of the `dashboards` workload has 5,135 distinct queries and 958 distinct residuals. The interpreter plans
5,056 of these queries, and 2,183 of the hotel workload's 2,238. The rest are percentiles, which compute with floats, and `EXISTS`.

Thread CPU time, as the mean over the first 200 residuals without reference tables (40 from 30,000 rows on), with decoding, on
random inputs in which each key has a quarter as many values as there are rows. One run:

| Input rows | Java, ms | DuckDB, ms |
| --- | --- | --- |
| 20 | 0.025 | 2.2 |
| 300 | 0.11 to 0.14 | 2.3 to 2.7 |
| 5,000 | 2.8 | 6.1 |
| 30,000 | 15 | 22 |
| 100,000 | 50 | 64 |

Planning takes 0.14 ms. Values are boxed, which costs about 0.5 µs a row; typed vectors would gain only on large inputs.
The caches of plans and reference columns share the hub's cache budget. A column of 40,000 names counts as 6 MB.

## Errors

DuckDB may skip an expression on rows that a later operator drops. The interpreter would then raise an error that DuckDB does not,
so a plan with an expression that can fail below a filter or a join is not interpreted. Columns are lazy, so that an unused one
raises nothing in either engine.

The size of a join is not known from the plan. A run has a budget of values, and one that would exceed it starts again in DuckDB.

The seeded test found two differences:

- DuckDB's binder replaces a call with NULL if a constant argument is NULL, and so drops the errors of its other arguments.
- A Java function's text that does not fit the type of its cast is 22P02 in DuckDB. Only casts that cannot fail are interpreted.
