# The test bed

The figures are single runs on a 32-core machine that other jobs kept busy, often at a load average above 100. The byte counts and verdicts stand; the times are upper bounds.

## Generator: Java functions instead of SQL over hashes

The live writer must void and correct old receipts, also when the sites' files are on other machines, and its new receipts must look like the generated ones. A generator in DuckDB SQL would have needed the basket model a second time in Java, so it was not built.
Instead each receipt is a pure function of (seed, store, receipt id), and each shipment of (seed, store, date). The writer regenerates any old receipt without reading a file, and a warehouse and a store derive the same shipment independently.

The first version passed the rows through DuckDB's appender, one thread a site: 92.6 million rows took 86 s and 325 CPU seconds.
Splitting a site into receipt ranges, with a DuckDB instance for each and their Parquet files concatenated, used all cores but still took 3.5 µs a row on a busy machine.
Encoding the row groups in Java (a dictionary, runs or byte-aligned indexes, zstd) and a guide table for the product sampler take 1.05 µs: 2.0 billion rows in 378 s on 8 shared cores, in 8 bytes a row. More than half of what remains is the basket model.
All 16 files of a realistic chain have the same rows in the same order as before.

## Oracle: one mutable copy that moves forward

The oracle loads all files once, then for each version in ascending order applies the net changes and runs that version's distinct texts in parallel. The alternative, a view per version with an anti-join on the changed keys, would add a join over the whole table to every query; it was not measured.
Checking a 4% sample (529 answers at 147 versions, 907 commits) over 92.6 million rows works within a replay of 3.5 minutes in total. At 640 realistic sites the copy would have about 7 billion rows, which is untested.

DuckDB divides decimals as doubles, so `round(201.00 / 200.00, 2)` gives 1.00 where PostgreSQL gives 1.01. Tolerating one unit in the last place would also hide a lost row behind a rounded ratio. The oracle instead multiplies by 1 + 2e-15 before it rounds, and compares doubles to 1e-12. No run so far has given a false alarm.

## One history for each cluster

The oracle needs every commit since the import. With one file for each replay, a second replay would report wrong answers that are not wrong. So the history lives beside `cluster.json`, and replays append to it.

## The size of the demo

| Configuration | Cores | Time | Bytes, `none` / `full` |
| --- | --- | --- | --- |
| 6 stores, 3,000 queries | 32 | 141 s | 3.40 / 2.20 MB |
| 3 stores, 500 queries | 2 | stopped after 170 s, in the second cluster's start | |
| 4 stores, 1,000 queries, C1 only | 32 | 103 s | 1.32 / 0.87 MB |
| 2 stores, 1 hub, 200 queries, C1 only | 2 | 95 s | 0.18 / 0.16 MB |

The first sizes assumed that the cluster would keep up with 150 queries a second from a cold JVM. It did not: median waits were 16 to 24 s. The effect of C1 was not measured by itself.
The demo's saving is far below the targets for a peak hour. Two likely causes, neither isolated: a few hundred queries hardly repay a wide aggregate, and a backlog lets even `none` answer identical texts once.

With three hours of trace over 37,000 rows on 2 cores, `none` and `full` sent 173 and 167 kB at 805af28c, and 166 kB each at 9c4dfee1. The split into payloads and control messages was not measured.

## Measuring one component

These programs measure
[a codec](column-codec.md), and [a hub's engine](materialized-aggregates.md#measurements) on traces of `carpool workload --workload dashboards`:

```sh
java -cp 'cli/target/carpool/lib/*' -Djava.library.path=cli/target/carpool/lib/x86_64 bench/links/ColumnBenchmark.java FILE COLUMNS...
mkdir answers   # receives the CPU time and the rows of each fragment; restart=1 also saves and loads the aggregates
java -Xmx19g -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders -XX:MaxTenuringThreshold=1 \
  -Djava.library.path=cli/target/carpool/lib/x86_64 -cp 'cli/target/carpool/lib/*:engine/target/test-classes' \
  dev.carpool.engine.compute.TestingEvaluatorBenchmark data work trace-1.jsonl trace-2.jsonl check_count=300 output_directory=answers
```
