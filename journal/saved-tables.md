# Saved tables

Analysts could keep 10,000 temporary rows, which travelled through the query log as literals with each query. A budget of 640 stores and 52 weeks did not fit, and dbt and pandas could write nothing. The last commit with those inline temporary tables is 112b7a6f.

## Where the rows live

| Option | Why not |
| --- | --- |
| Reference tables at site 0 | Versions, lookups and copies to hubs exist there. But site 0 is one disk behind a link, each table would be a schema change at 3,000 sites, and lookups are sent to the sites. |
| The Raft log | 10 million rows would stall every query's acknowledgement, and every snapshot would carry them. |
| The hubs' stores | They evict, and may be replaced without a backup. |
| **Files on the coordinators, named by the log** | Chosen. The majority, the backup and the recovery of the log cover them too. |

These were argued, not measured. 10 million rows of five columns take 340 MB of quota, and 92 MB on each coordinator together with a copy of two of their columns.

A file has one chunk for each column, in the format of results. Hubs then read it through the existing table function, and fetch only the columns that a query names.

## How a query names them

The first plan was a field in `CompiledQuery`, `RunQuery`, `RunPartition` and every key query, and one more part in each cache key. A token in the SQL, like that of `snapshot_version()`, needs none of them, and no cache can be one version behind. It costs 40 characters a file, 3.5 kB for 10 million rows. The residual interpreter does not read it, so such a query pays DuckDB's 2 ms.

## Versions

| Option | Problem |
| --- | --- |
| The files at submission, with a minimum version | A commit between the submission and the choice of the snapshot is missing from a snapshot that should have it. Two answers at one version could differ. |
| The coordinator's clock as the commit version | A clock that is an hour ahead makes the table unreadable for an hour. |
| A writer waits for the table's readers | A reader that waits for an offline site blocks it for minutes. |
| Run such a query again with the newest files | It starves under continuous writes. |
| **The latest answered version plus 1; run again pinned to the first answer's version** | Chosen. One repetition at most. |

At first every read after a write made the leader choose a new version, so a script of `INSERT` and `SELECT` would have kept all other queries on cold versions. A query on saved tables alone now reports the table's version instead.

## What the tests found

- Views were checked after a commit by comparing the state with the change. For rows, a second commit in between would have made the first repeat its `INSERT`. Commits now have a nonce.
- With PostgreSQL's `"$user"` in the search path, any analyst could have captured another's queries by creating a schema of that name with a view `sales`. It needs an owned schema now.
- The fast path for literals read `-0` as a negative float zero, where PostgreSQL has an integer zero. The comparison with PostgreSQL found it.
- SQLAlchemy 2.1 could reflect no table, since it reads `default_table_access_method`. Only the real pandas showed that.
- dbt decides from `pg_depend` which views a `DROP ... CASCADE` has removed, and sends a seed as one `INSERT` of 10,000 rows, above the limit on a statement's length. Both come from reading its macros: dbt itself could not be installed.
- dbt-core 1.11 later ran a seed, views, a table, an incremental model, grants and tests twice without a failure. dbt-postgres was still unavailable, so a minimal psycopg2 adapter stood in for it, which does not read `pg_depend`.
- psycopg sends pandas' `method='multi'` as one prepared `INSERT`. Its parameters' types came from a query with a cast for each value, which exceeded the limit on length at 32,000 values. It is now described in parts. The client's own text still reaches that limit at about 55,000.
- A removed coordinator's disk is given up, and its successor votes as soon as it has the log, before it has the files. Replacing the coordinators one by one could have lost a table. A voter is now removed only once a majority of the others hold each file.

## Speed

docs/performance.md has the timings. `COPY FROM` runs on its session's one thread at about 0.9 million rows a second; the general date parser and the number pattern took half of that time until they got fast paths. pandas' default `to_sql` of 20,000 rows of eight columns takes 5 s with psycopg2 and 13 s with psycopg, which sends one statement a row, and 200,000 rows take 4 s with a `COPY` method.
