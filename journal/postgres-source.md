# Following PostgreSQL

## Problem

The site must equal its database at every version that it closes, across crashes of either side, and logical replication carries neither DDL nor unchanged TOAST values.

## Choices

**No second log.** The slot already retains every unconfirmed transaction. The site stores the commit's end LSN in the DuckDB transaction that applies its rows, and confirms only that LSN. Versions that were assigned but not applied are assigned again after a crash, which is safe because closing a version applies everything first.

**Resume from the slot's position, not from ours.** Asking for our own LSN is simpler, but a server restored from a disk snapshot would then stream a different history without an error. Replaying from the slot's position and requiring our last commit, by LSN and time, costs a few seconds of skipped transactions.

**Unchanged TOAST values come from our own copy.** `REPLICA IDENTITY FULL` would supply them, but it makes the till database log every old row. The first version looked up each row when its update arrived. That cannot see the earlier changes of a transaction that has spilled to disk, and costs a query per row. They are now filled in when a batch is applied, with one join.

**The catalog is read after a commit, and before it is applied.** At first only the heartbeat writer read it. That was sound while every finding started a new incarnation, which hid the versions in between. With repairs those versions stay readable, and one could have a sale without the `DROP` of a partition that preceded it. The same statement returns `pg_current_snapshot()`, so the rule "apply what this snapshot shows" also keeps out commits that wait for a synchronous standby, at no further query. A backlog needs one read in all.

**An old `xmin` tells `VACUUM FULL` from `TRUNCATE`.** Both only change a file number in the catalog, and so does `SET UNLOGGED`, a load and `SET LOGGED`. Trusting that change lost 1,000 of 1,005 rows; distrusting it copies 200 GB. Comparing row counts would scan the table and miss updates. But `VACUUM FULL` and `CLUSTER` keep each row's `xmin`, and the others cannot, so one row from before the last check proves continuity, usually the first row read. The cost is that a plain `TRUNCATE` now reads the table's new rows once more.

**A repair uses an ordinary snapshot.** A temporary slot would give a snapshot with an LSN, but needs a free slot and waits for every open transaction. The stream's transaction ids can be tested against any snapshot instead. The repair deletes what lies *outside the partitions that are known to be continuous*. Deleting the bounds of the dropped ones, the first plan, misses a partition that was created, filled and dropped between two checks.

**An invalid row holds the stream's transactions open.** It used to cause copies until the row was corrected. Now the site remembers the row's key, keeps reading, and commits everything as one version when no invalid row is left. On a local cluster, a query answered 0.4 s after the correction.

**The site reads the socket itself.** pgjdbc allocates each message whole, so 100 MB in an ignored column killed the site at every start. A column list in the publication would avoid that, but it blocks `DROP COLUMN`, conflicts with `REPLICA IDENTITY FULL`, and the publication may not be ours. Skipping values in the stream needs one non-public field of the driver. A value of 400 MB now passes.

**A possible standby reports no position.** With `synchronous_standby_names = '*'`, any walsender with a flush position is a standby, and no application name escapes the wildcard. Without a position it is never chosen, but the slot must then advance by SQL, while no stream uses it. Each such pause decodes the WAL from the restart point again, so only these servers pay for it.

**`max_slot_wal_keep_size = -1` is not refused.** It is PostgreSQL's default, and a refusal would stop running sites at an upgrade. A stalled site enforces its own limit. A site that is switched off cannot, so that case has only a warning.

## Surprises

The random test of tables without a key could not find 16 of 66 deleted rows. DuckDB had stored `-0` as `0` at a checkpoint. Float columns now use ALP compression, which keeps the sign.

## Result

Commit 0ee5987 and this design, alternately, on a table of 9 columns, at load averages of 23 to 57 on 32 cores. The backlog is 200,000 rows in transactions of 10, applied on one core, three times in a row. The target is 5,000 rows a second.

| | Copy of 1 million rows | First backlog | Later backlogs |
| --- | --- | --- | --- |
| 0ee5987 | 10.0, 9.1, 10.2 s | 3.7, 4.4, 4.7 s | 3.1 to 4.3 s |
| This design | 7.9, 9.1, 8.3 s | 4.8, 4.3, 5.8 s | 3.1 to 4.7 s |

The copy is slower than it could be, since one thread parses each value in Java.

## Throughput on one core

A site on one core follows PostgreSQL at 43,000 to 65,000 rows a second, and at 35,000 to 46,000 while the JVM warms up, for a table of 9 columns.
That is the time from resuming a paused site until `GET /v1/commit_version` returns, with a backlog of 20,000 `pgbench` transactions of 5 inserts and 5 updates.
The machine was shared, and a range spans three or five runs.
