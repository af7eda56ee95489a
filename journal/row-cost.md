# The cost of a row at a hub

## Problem

A hub with 32 typical stores has 346 million sales rows. At 640 sites, a warm burst of 2,000 took it 22 to 69 CPU-seconds, where a p99 of 2 s on 8 cores allows about 12.
The profiles of four hubs, in a warm burst and under high load, divide the time as follows:

| Step | Share |
| --- | --- |
| Grouping and adding | 24% |
| Decoding columns that the cache lacked | 14% |
| Testing each row's code against a filter, such as a supplier's products | 11% |
| Garbage collection | 7.5% |
| Other steps of scans | 8% |
| Encoding sets of customers | 3% |

No function but that test had over 4%. [Aggregates](materialized-aggregates.md) lower the number of rows, and this entry is about the cost of each.

## Method

The [in-process benchmark](../docs/internals/development.md#measuring-one-component) ran on 6 of 32 threads of a Xeon, at load averages of 30 to 170. The same work varied by a third between runs, so
two builds ran at the same time, and scanned rows without aggregates. *Bursts* below is a third of a burst's fragments on 104 million rows. *Distinct* is the 1,045 distinct counts,
percentiles and subqueries of two bursts and a quarter of an hour, on 346 million. Each figure is the CPU time of one pair of runs, after warming up.

## Result

With all columns cached, three passes of *Bursts* took 42.1 s at 805af28c and 34.7 s at 98efdb2b, which is 18% less. DuckDB agreed with the 100 fragments that it checked in each.
The larger pool and the collector's options add to that only where the cache was full. A cluster of two stores answered 12,262 queries before the last kernels landed, and the oracle agreed with 2,014.
No real hub of 32 stores has measured these changes by themselves.

## Each change by itself

| Change | Gain | Cost |
| --- | --- | --- |
| An inverted index of a cached column, and full vectors after a filter | Bursts: 15%. In a microbenchmark, finding a supplier's rows takes 0.02 ns a row instead of 0.73, and a category's 0.14 instead of 0.8. | 3.3 bytes a row, which is up to 1.1 GB; 10 scans' time to build |
| That index for the rows of a moved product | Their search was 7% of the time between bursts, and is 1%. | |
| One pass from a code to its group's position, and sums at constant offsets | Bursts: 7% | |
| Counting the values that occur once among all hubs without a hash table; distinct counts in the loop of the sums | Distinct, with the previous row: 17% for customers, and 10% for receipts | Up to 4 bytes a value while counting |
| An array for small negative keys and NULL too, dense groups for a number with many other keys, and no list for a filter that passes nine rows in ten | Five percentiles of 27 million rows: 2.0 to 1.4 s, in consecutive runs. Distinct: 8%. | |
| A pool of two thirds of a large heap | Columns take 15 bytes a row, and with indexes and other tables 7 GB. Half of 19 GiB left them about 5 beside the aggregates. In a pool of 7.4 GB, decoding was 17% of a new burst, and in 12.9 GB 3% of four bursts. | The collector may drop columns, so that the smaller slack cannot end the process. |
| Marking from 80% of the heap on, and a young generation of at most 15% | With a full pool, collection fell from 8.5% to 5.6% of the CPU time: 5 marking cycles instead of 19, and 1 failed evacuation instead of 16. | In the cold burst it rose from 14% to 16%. |
| `greatest`, `least`, `abs`, rounding, division by a constant, and a `CASE` of labels, over several columns | Of 53 varied queries, 16 had a fragment that the engine refused, and 5 have. Not timed. | |
| Grouping site by site in Java when the shard's groups exceed the pool | Not measured; see below | |

A column whose single rows are read often is now decoded while the cache has room, which was not measured by itself. No change affects the bytes on a link or on disk.

## Roofline

One core reads about 10 GB/s, so a key and three sums of 2 bytes each take 0.8 ns a row. A loop that looks up the group and adds, written for that one query, took 2.8 to 3.5 ns on this machine,
where two threads share a core. The engine takes 3 to 5 ns for such a query, and a new burst averages 3.0 ns a row, down from 3.7. So it is within half of scalar code, and about four times the memory's limit.
The rest is the instructions of the scattered additions, for which there is no vector instruction.

## What failed, or was not built

| Option | Result |
| --- | --- |
| The index for a department's products too | 9.5 against 9.5 s: its cache misses cost what the scan does. It is used for filters that accept under about 6% of the codes. |
| Testing eight codes into a byte, and listing the bits | 0.55 ns a row instead of 0.71 at a pass rate of 7%, and no gain from 14% on. That is 2% of a burst, for a second table of flags. |
| The Vector API's gather for that test | 0.40 ns before listing the bits, so about 3% of a burst. It needs an incubating module, and is slow until it is compiled. |
| Sharing a filter's rows among a burst's fragments | Only 13% to 22% of the rows that a burst tested by their code had been tested for the same codes in the last 3 s. That is 1.5% of a burst. |
| Two sums in one word | 3.2 ns a row against 3.4 for separate ones |
| Vectors of 2,048 rows | No faster than 512 |
| Less inlining, as on hubs of few cores | Half the JIT compiler's time, 13 s instead of 27, but warm scans took 9% longer. |
| Not inlining the kernels into their callers | The same time for the JIT compiler, and 4% more in all |
| Scanning the mapped pages in place | Not built. Decoding an amount takes 4.6 ns a row, which each scan would then pay. |

## Wrong guesses

- That few groups are slow, because each addition waits for the previous one. Three groups took 3.9 ns a row, and 1,600 took 4.8.
- That the scans in DuckDB between bursts were functions that the engine lacked. They were 13 queries, none after the columns had arrived, and their stacks show that the engine grouped
  the small sites. So their groups had probably exceeded the pool while transfers held it. 7,056 analysts' fragments on a converged hub ran no statement.
- That garbage collection was mostly copying. On real hubs, half was marking, which never paused once the caches exceeded its threshold.

## Still in DuckDB

A text function or comparison of several columns, and the minimum of text, first group each site's rows in the engine, and then run a statement for each site.
A function of a timestamp other than its usual fields is evaluated for each distinct timestamp.
