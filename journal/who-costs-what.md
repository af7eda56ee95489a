# Who costs what

An operator could not find the costliest dashboard. The PostgreSQL gateway dropped the comments around a statement, the console sorted only the newest 2,000 records, and a wait of a minute for a dead site showed as "Planning 5 ms".

## Where the system tables run

| Option | Verdict |
| --- | --- |
| Inline rows in an ordinary query | Rejected. It would allow joins with sales, but puts the rows into the query log, stops at 100,000 values, and needs a hub during the outage that one wants to look at. |
| Load the history into the catalog's DuckDB | Rejected. 256 MiB hold about 400,000 texts, less than an hour at 10,000 queries a minute. |
| DuckDB's `read_json` on the files | Rejected. A replay repeats records, and `DISTINCT ON` holds an hour's texts. One damaged file would fail the query. |
| Stream the files through the chunk scan | Chosen. Java applies the privileges, drops repeats with one bit for each id, and derives only the columns that are read. |

The table is a `UNION ALL` of hours, each with its own time bounds as a filter. DuckDB drops a branch whose filter contradicts the query's, so no code extracts bounds from a plan. With 977,000 records in 160 hours, on a busy machine:

| Query | Time |
| --- | --- |
| The last 10 minutes | 0.05 to 0.12 s |
| All, by user | 6.4 s |
| All, by `comment` | 14 s |
| All, by `normalized_sql`, with 500,000 distinct texts | 20 s |

## The cost for each query

Comments travel beside the SQL, not in it. A tracing comment is unique, and would make every query miss the compiler's cache. `comment` and `normalized_sql` are derived when they are read: at writing, each of three coordinators would tokenize every query.

A query's waits are one clock reading at each change of its state, and about 50 bytes of JSON in its outcome. That was not timed. The gauges of the sites are built at a scrape, since registering 6,000 at the start of a term would delay a failover.

## Signals

A function with a side effect cannot run inside DuckDB: a plan may evaluate it before the filter, and end every session. The catalog's `pg_terminate_backend` returns its argument, and the gateway signals the pids of the finished result. Any other position of the call is refused.

## Console

"Absent tables" appeared only at a restarted store, and that store was right. A site looked for its empty tables once, at its start, when a new data directory still waits for its hubs and reports none. The browser test had accepted both outcomes.

After a revoked token, the draft stays only in the page's memory. In the session storage, the tab's next user could have read it.
