# A deadlock in DuckDB's streaming results

Two of four one-core stores stopped answering two minutes into the mixed workload. Their diff thread was inside DuckDB's
`query`, used no CPU, and ignored interrupts. The same workload had run for 25 minutes on 8 cores.

DuckDB's executor returns a streaming result early only if the blocked sink is in the last unfinished pipeline
(`Executor::ResultCollectorIsBlocked`). The first guess, any `UNION ALL` with a join in its second branch, did not hang.
Nor did 120 random trees of unions and joins whose build sides were plain tables. With unions on the build sides, one
thread and Carpool's optimizer passes, 5 of the first few dozen trees hung. In each, an early branch fills the result
buffer, and a later one has such a join. The site's diff of a distinct count has that shape, and a user's query can have it.

| Option | Outcome |
| --- | --- |
| A larger `streaming_buffer_size` | Not tried: it only moves the limit, and that memory cannot spill. |
| A materialized CTE around the union | None of the 150 trees hangs. Chosen, for the compiler's `UNION ALL` and for a diff's affected rows. |

A snapshot is also a `UNION ALL`, but has no join inside a branch, so it still streams.
