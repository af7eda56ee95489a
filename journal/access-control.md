# Access control in a system that shares everything

## The leak

`EXPLAIN` printed the definition of each shared transfer, and with it another analyst's card number. Masking literals
was considered and rejected: the cover's keys, sites and dates are other users' choices too, and so are the boundaries
at which the planner splits a fragment. `EXPLAIN` now prints only the query's own slices. An error from evaluating a
cover can quote the same text, so queries get only its SQLSTATE.

## Limiting a user to sites

| Option | Verdict |
| --- | --- |
| A filter above each scan, added by the binder | Rejected without building it. Every rewrite would have to keep it below the user's expressions, or a failing cast quotes another region's row. |
| A check in the scheduler or the hubs | Rejected. Each cache and each reuse of a result would need the user in its key. |
| A conjunct in every fragment's site filter, after decomposition | Chosen. It is about 25 lines, key queries included, and the compiled query is already the key of every cache. |

For 600 queries of the cold burst, a user limited to 2 of 4 sites got exactly the rows of a second cluster that had only
those sites. An operator ran each query first, and its answer differed for 440 of them.

A limited user still shares transfers, since sites only select cells. Columns are removed in the binder's one function
that creates a scan. Wrong guess: that this would also do for views. With a column hidden, `SELECT DISTINCT *` or an
alias list means something else, silently. A view therefore records the columns that it saw at its creation and those
that it uses. The same record keeps it stable across schema changes.

The emulated `pg_catalog` is one DuckDB database for each visible schema, of which 16 stay open. Filtering one shared
database through views would have left its base tables and lookup macros readable.

Any analyst could at first create a view named `pg_class`. The routing of catalog queries gives way to users' names, so
that view would have redirected other users' catalog queries. Such names are now reserved.

## Users on every node

Polling `node.json` would have needed a copy to 640 machines for each change. The users are in the query log instead. A
hub asks each site for its version once per connection and change, and sends the list, without passwords, only if the
site's is older. A coordinator can lag, so the log's state machine ignores a submission whose privileges or views are
not the current ones. For views, the coordinator then compiles the query again.

## History and audit log

Keeping the SQL of finished queries in the replicated state would have put 25,000 texts an hour on every coordinator's
heap and into every snapshot. Each coordinator writes hourly files of JSON lines instead, and a search merges the
coordinators' files, which also covers one that skipped entries by installing a snapshot. A cold burst of 2,000 queries
took 1.15 MB, and 82 kB with gzip. At that ratio the default of 1 GiB holds about 40 days of 25,000 queries an hour.

## Temporary tables

Their rows travel in the submission and are bound as a VALUES list, so a new leader needs no session state. That is the
reason for the limit. On a freshly started, busy cluster, 10,000 rows took 0.8 s to upload and 0.9 s to join with sales.
