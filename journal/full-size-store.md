# A store of 1.1 billion rows

## Problem

The customer's stores hold 200 GB, and the largest that had run with [segments](site-segments.md) had 220 million rows. Its cold burst had a p99 of 28 s against 20, and
its build suggested 40 minutes at full size.

The test bed was `generate --stores 1 --warehouses 1 --days 3650 --lines-per-day 300000 --products 40000`: 1,098,833,786 rows at the store, generated in 7.7 minutes. The
store had two cores. The hub had two others, which it shared with the coordinator and the client except in the long runs. The machine's load average was 55 to 190. All
figures are single runs, most under a profiler.

## Changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| Partitions are built on several threads while the site is idle (337b675d) | About 20 minutes on two cores, against the estimated 40. The build was interrupted and partly had more cores, so this is from its first 5 minutes. | 200 MiB of heap for each builder |
| Base aggregates are summed by month (a0088db6) | A year by product reads at most 0.5 million rows. The gain in time was not isolated. | Disk: 17.6 bytes a row with them, against 16.4 at the dense store |
| A moved product's rows come from those aggregates (b258f467) | A popular product has a tenth of the rows, but one aggregate row a month. The 81 diffs of a quarter hour took 3.4 s; there is no figure without it. | A cache of those rows |
| The warm-up scans all dates once for each key, and runs [more scans](cold-burst.md#a-new-process) (d880d233) | A cold burst ran 173 statements instead of 1,175, and took 27.5 CPU-s instead of 37, of which debug logging had about 1. | The start takes 26 CPU-s instead of 20. |
| A large result borrows from the caches, and merges in Java (d880d233) | Merging in DuckDB fell from 11.4 to 3.7 CPU-s in a quarter hour, and in Java rose by 3. Those results now use the key dictionaries too. | Up to half of the cached columns are evicted. |
| Two C2 options that prevented vectorization are gone (be113e15) | That burst from 27.5 to 20 to 22 CPU-s. The coordinator was also warm, which shortens the burst. | None that shows |
| A hub of up to four cores inlines less (79dd4774) | Its C2 thread took 11 CPU-s between the first two bursts instead of 26, and the second burst 8 CPU-s instead of 14. Other changes of the hub came in between. | Not measured on more cores |
| A restart reads each file's header before it maps the file | 12 files of 139 MB read 0.8 MB instead of 101 MB, on a disk with a read-ahead of 8 MiB. | |

Each growth of a dictionary costs every expression over it one more statement. A scan back through ten years found new dates and hours in each block, which explains the statements.

## The hour

[Performance](../docs/performance.md#large-sites) has the table. It ran at twice the speed, with `snapshot.interval_ms=5000`, because the only copy of the store was needed for other runs.

| Quarter hour | Its burst: median, p99 | Afterwards: median, p99 |
| --- | --- | --- |
| 1 | 10.7 s, 15.2 s | 0.11 s, 8.2 s |
| 2 | 1.8 s, 3.9 s | 0.047 s, 0.63 s |
| 3 | 0.84 s, 5.1 s | 0.053 s, 1.1 s |
| 4 | 1.0 s, 4.8 s | 0.034 s, 0.58 s |

The links carried 138 MB: 97 of columns and 40 of aggregates. In a later burst about 200 of 960 queries need the store, and about as many take over 2 s.
In the first quarter hour, 26 commits took 0.6 to 3.3 s within 35 s. A Maven build ran on the same cores then, which was a mistake, and so did the scans of seven years.

## The first minutes again

A run of 390 s in real time at 3a814aa0, with nothing else started on its cores, answered all 1,803 queries; they were not compared with the oracle.

- The first answer over all years came 9.7 s after the restart instead of 18.
- The cold burst had a p99 of **24.6 s** instead of 15.2. The probable cause is that the slow restart had filled the page cache by accident. That was not isolated.
- From the 30th second on, the p99 was 1.3 s, and 5 of 816 queries took over 2 s. The scans of seven years took up to 9.4 s, and the longest commit 0.44 s. So the build had caused the hour's slow commits.
- Two roll-ups of about three years equalled the same queries with a predicate that no base aggregate serves.

## What failed, or was left

- *A filter on an amount over years*, such as `net_amount >= 10`, has no base aggregate. It costs 10 ns a row, of which decoding takes 1.3 for the product and 3.6 and 2.7 for two
  amounts, each of which decodes the product again. Ten such scans took nearly half of the store's time in a quarter hour. Sharing the product would save a quarter; the target needs a factor of four.
- *The C2 options slow the decoder.* Wrong: it has the same speed with any of them.
- *Evaluating text comparisons in Java* would save 60 statements, or 0.1 s. Not built.
- A prototype that built only the latest dates gave the undated `stock` table two partitions with all rows each. The oracle found the doubled rows in a later run on those files. That code was never committed.
- The page cache was not limited. With 4 GiB, a scan of all rows reads its columns from the disk.
- The store of 2 billion rows needs about 80 GB and an hour, which were not available.

## The page cache

The store was generated, imported and built again: 7, 9 and 19 minutes on two cores. Each run restarted the store with none of its files cached, emptied the hub, and replayed the first
minutes of `dashboards` at 12,000 queries an hour, with the second burst moved forward. The hub shared its two cores with the coordinator, the warehouse and the client, at a load average of 140 to 300.
The oracle agreed with the 288 answers that it compared, out of all five runs. None of them spans a year.

| Change | Gain by itself | Cost |
| --- | --- | --- |
| A segment's page is requested from the disk on its first use | Two bursts in 80 s read 1.2 GB instead of 2.3 | One `madvise` and a set entry for each page used |
| A restart parses each distinct column type once | 0.5 CPU-s; the first answer after 7.3 s instead of 7.9 | |

A page fault reads the device's read-ahead window, here 8 MiB, which is most of a partition's file, with all of its columns. The roofline is the bytes of the pages that the scans use. They were not counted; the reads now equal about 1.3 bytes for each scanned row.

| Run | First burst, p99 | Second burst, p99 | First answer after the restart | Read from the disk, with the restart |
| --- | --- | --- | --- | --- |
| Before, with a new coordinator | 31 s | 6.6 s | (The store had no commit, so it warmed up first.) | 2.5 GB |
| Before | 15.0 s | 4.3 s | 7.9 s | 3.0 GB |
| After | 14.1 s | 3.3 s | 7.3 s | 1.8 GB |
| A later build, with a new coordinator | 19.1 s | 5.1 s | 6.4 s | 1.4 GB |
| That build, for 200 s | 12.9 s | 5.4 s | 6.8 s | 2.3 GB |

- **Memory.** No control group was available, so no limit was enforced. The last run had 1.2 GiB of anonymous memory and read 2.2 GiB, so a limit of 4 GiB would have evicted nothing in those 200 s. An hour reads more.
- **Between bursts**, the last run had a p99 of 1.0 s from its 20th second until the second burst, and 3.5 s over all. The slow ones arrive during a burst of the same user, and wait with it.
- **The hub is the limit of a later burst here.** It took 62 CPU-s of that run and the store 52, and it had well under two cores. A quarter of its time was C2, in a new process.
- **The warm-up ends 22 s after the restart**, and takes 22 of the start's 30 CPU-s. So two cores cannot finish it in 10 s. It pauses for queries.
- The store of 2 billion rows was again not measured: it needs 65 GB, and 15 were free.

## The runs beside their limits

Two later runs, with the change of 1577d5fa, replay that trace's first 60 or 170 s and then its second burst, from an empty page cache. Their hub shared its cores with the coordinator and the client.

| Measure | The hour, at 0f207382 | The two short runs | Target | Limit |
| --- | --- | --- | --- | --- |
| Failed or refused | 0 of 11,740, and none stale | 0 of 4,367 | 0 | |
| First burst of 960 on an empty hub, p99 | 15.2 s | 19.1 s, 12.9 s | 20 s | New JVMs; in the slower run also the coordinator's. The store's 810 million rows take 0.6 s at 1.5 ns each. |
| Later bursts, p99 | **4.5 s** | **5.1 s, 5.4 s** | 3 s | In the hour, 8 CPU-s at the hub and 4 at the store: 2 to 4 s on two cores |
| Between bursts, p99: with those that arrive during the first burst; afterwards | **8.2 s**; 0.77 s | **14.6 s, 3.5 s**; 1.0 s in the longer run | 2 s | That burst's backlog |
| Restart: healthy; first answer over all years | 5.4 s; **18 s** | 4.3 s, 5.2 s; 6.4 s, 6.8 s | 10 s | The warm-up ends after **22 s**. |
| Memory at the store: its own; read from files | | 1.3 and 1.2 GiB; 1.3 and 2.2 GiB | 4 GiB | No limit was enforced. |
| Commits after the first quarter hour: median, p99, longest | 6, 61, 392 ms | | | |
| Import; then building the segments | 6 min; about 20 min | 9 min; 19 min | | |
| Disk: store, segments, hub | 15.7, 19.3, 0.44 GB | | | |
| CPU time: store, hub | 440 s, 530 s | | | |

The oracle agreed with the 615 answers that it checked of the hour, and with 288 of five short runs. It held up to 125 million rows, so none of them spans a year.
[The journal](full-size-store.md) has the details, and [sizing](../docs/resources.md#sizing-for-640-stores) an extrapolation.
A store of 2 billion rows in two years is **not measured**; before sites had segments, 153 of its 387 queries timed out.

In a cold burst of 2,000 at 5 typical stores, a warehouse and the head office, the sites took 71 CPU-s together: about **12** for a store, against a target of 5. All nodes shared four cores, and the oracle agreed with 322 answers.
The 910 million rows take 1.4 s at 1.5 ns each; [the rest](cold-burst.md#fewer-scans) is the fixed cost of 4,600 scans, encoding, and new JVMs.

```sh
bin/carpool bench-shard --directory shard --stores 5 --warehouses 1 --hub-cores 1 --templates all --phases cold-burst --skip-peer --compare 250
```
