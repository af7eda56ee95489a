# The site's versioned store

## Problem

A site serves any recent version of up to 2 billion rows in 4 GiB, while it commits hundreds of small transactions a second.
A primary key index over the bulk does not fit. Without one, finding a row by key is a scan, so applying each transaction to DuckDB by itself is far too slow.

## Layout

Tried on 50 million rows, one thread, single runs of `sum(amount)`:

| Option | Scan |
| --- | --- |
| No versions | 139 ms |
| Immutable bulk, with an anti-join on the row ids of deleted rows | 493 ms |
| Added and removed version columns in one table, updated in place | 125 ms, and 146 ms after 88 scattered updates |
| An added version column, with removed rows deleted and moved elsewhere | 120 ms after the same 88 deletes |

Zone maps skip the version filter for the bulk, so the last two are both free. We chose the last: purging history touches only the small history table, and that table is also the change log.
One `UNION ALL` statement reads both tables in one MVCC snapshot, so readers take no lock.

## Finding the rows that a batch replaces

| Lookup on the same table | Time |
| --- | --- |
| Join with 88 scattered keys | 590 to 600 ms, a full scan of the key columns |
| Join with 300 keys above the table's maximum | 1.7 ms |
| Two `BETWEEN` ranges joined by `OR` | 378 ms |
| `IN` with 7 scattered values of the leading key | 5.9 ms |

We expected ranges joined by `OR` to prune, and they do not. `IN` lists do. The writer remembers the maximum of the leading key, skips the lookup for larger keys, and passes the others as an `IN` list.
Beyond 1,024 distinct old values it falls back to one range, which can be a full scan of the key columns. So can a key that is not clustered with the date.

## Commits

Applying even one receipt costs about 28 ms on one core, which would cap a site at 35 transactions a second. A commit log with group fsync acknowledges instead, and commits reach DuckDB when a version closes or 8 MiB are pending: 1,100 to 2,800 transactions a second on that core.
Each log record carries the length that was synchronized when it was written. That tells damage to an acknowledged record, which stops the site, from a torn tail, which is dropped.

The marker file is overwritten after each commit's fsync, but synchronized itself only at the first commit and then at most every 5 s. A restored old directory is then detected at startup for one more system call per commit. After a power loss the marker can lag, and the hubs' mark covers that gap as far as they have seen it.

## Import

Sorting and checking 200 million rows took 127 s on 2 cores within a 2.5 GB resident set. The duplicate check runs in ranges of the leading key to stay in memory. A file that is already in date order now skips the sort.
After copying a million rows, a site stayed at 588 MB resident, because DuckDB keeps cached blocks and freed memory. With the memory limit lowered and restored after a load, and the sort skipped, it stayed at 238 MB; we did not measure the two changes apart.

## Resident memory

After a burst of 600,000 replicated rows, a site stayed at 500 MB. We suspected DuckDB's allocator, but its background thread changed nothing (508 MB, then 502 MB after 15 s).
The cause is the Java heap: the serial collector grew the old generation to 294 MB, of which 34 MB remained after a full collection, and an idle process never runs one.
[process-memory.md](process-memory.md) has the remedy.

## Two billion rows

One store with 2.75 million lines a day for 730 days, on two cores of a busy machine, single runs. The limits are the site's settings and not a cgroup, so the page cache was not limited.

| Step | CPU time for each row, on 13 million rows |
| --- | --- |
| Validate the file | 47 ns |
| Check the date order | 7 ns |
| Insert: DuckDB's statistics and compression | 520 ns |
| Duplicate keys with a hash table | about 300 ns |
| Duplicate keys by checking that they ascend, which replaces it for ordered files | 17 ns |

The insert is the floor for this engine: 520 s for 2 billion rows on two cores. The import took 685 s, with a peak of 3.1 GiB resident, and the store has 26 GiB.
A file that is not in date order still takes a sort that spills, and a PostgreSQL copy is staged whole first. Neither is tested at this size.

The six pre-aggregates (617 million cells, 9 GiB) took 1,451 s, of which five passes over the rows took 216 to 396 s each.
The proof that a receipt determines its date then filled the disk with 29 GB of spill: `lag() OVER ()` streams over a table, but is materialized over a `UNION ALL`, and a snapshot is one.
It now streams the unchanged imported rows, and checks the others by key. A statement may spill to half of the free disk.

`large_site.py` then replayed the roll-ups of three cold bursts, each with an empty hub, at a load average of about 20:

| Seed | Answers | p50 | p99 | Site CPU | Commits | Mean time to apply a batch | Peak resident |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 1,785 | 13.1 s | 34.4 s | 63 s | 227 | 169 ms | 3.7 GiB, with the build of the pre-aggregates |
| 4 | 1,777 | 17.9 s | 36.2 s | 65 s | 267 | 160 ms | 3.1 GiB |
| 5 | 1,774 | 15.1 s | 39.6 s | 67 s | 272 | 141 ms | 3.1 GiB |

Both cores are 85% to 91% busy, so only less work shortens the burst. One join and aggregation over all rows would take 17 s on two cores.
53 answers of the first burst, over recent dates, were compared with the oracle, and all agree. Each burst started after the site had loaded its pre-aggregates.

## Throughput

Measured on a shared 32-core machine under other load, pinned with `taskset`, with a DuckDB memory limit of 2 GiB. A range spans three or five runs.

| Store operation | 10 million rows, 1 core | 200 million rows, 2 cores |
| --- | --- | --- |
| Import of Parquet, with the sort (one run) | 6.1 s | 127 s |
| Transactions of 20 rows, one writer | 1,100 to 1,900 a second | 830 to 1,200 a second |
| The same, 16 writers | 2,500 to 2,800 a second | 2,000 to 2,500 a second |
| Transactions of 1,000 rows | 82,000 to 141,000 rows a second | 105,000 to 129,000 rows a second |
| One transaction and the close of its version | 27 to 30 ms | 44 to 48 ms |
| The same, with 10 deletes of random old rows | 78 to 170 ms | 93 to 214 ms |
| Sum by day, at a version / ignoring versions | 52 to 62 / 60 to 61 ms | 344 to 486 / 515 to 808 ms |

```sh
bin/carpool --version   # builds the classes
taskset -c 0 java -cp 'cli/target/carpool/lib/*:storage/target/test-classes' \
  dev.carpool.storage.version.TestingStoreBenchmark /tmp/store-benchmark 10000000
```
