# Following PostgreSQL

## Problem

The site must equal its database at every version that it closes, across crashes of either side, and logical replication carries neither DDL nor unchanged TOAST values.

## Choices

**No second log.** The slot already retains every unconfirmed transaction. The site stores the commit's end LSN in the DuckDB transaction that applies its rows, and confirms only that LSN. Versions that were assigned but not applied are assigned again after a crash, which is safe because closing a version applies everything first.

**Resume from the slot's position, not from ours.** Asking for our own LSN is simpler, but a server restored from a disk snapshot would then stream a different history without an error. Replaying from the slot's position and requiring our last commit, by LSN and time, costs a few seconds of skipped transactions.

**Unchanged TOAST values come from our own copy.** `REPLICA IDENTITY FULL` would supply them, but it makes the till database log every old row. The first version looked up each row when its update arrived. That cannot see the earlier changes of a transaction that has spilled to disk, and costs a query per row. They are now filled in when a batch is applied, with one join.

**DDL is detected at every heartbeat.** `ALTER COLUMN ... TYPE ... USING` can rewrite every value and leave the type, the columns and the stream unchanged. The table's file number alone would also cause a copy after `VACUUM FULL` or `TRUNCATE`, and the column's catalog version alone after `SET STATISTICS`. Only a change of both causes one.
Partitions are stricter: truncating one is not published through its root, so any change of a partition's file causes a copy. That includes the harmless cases, a new empty partition and truncating the root.

**An invalid row causes a copy.** Stopping at it would block the stream even after the row is corrected. A failed copy waits five times its own duration before the next attempt.

## Result

With a backlog of 200,000 rows in transactions of 10, a site pinned to one core applied 31,576, 74,432 and 72,477 rows a second in three consecutive runs. The first includes JIT compilation. The target is 5,000.
The initial copy is slower than it could be: about 80,000 rows a second for 13 columns, on one thread that parses each value in Java.
