# Materialized aggregates of a shard

## Problem

A hub kept a [summary](fragment-evaluation.md) for each block and view. A fragment therefore visited every site and block, and corrected each
summary for every moved product. A burst over 32 stores took 31 to 39 CPU-seconds without distinct customers and cross-site joins, and a repeated
one cost as much as a new one. The budget was 8. The last commit with summaries, `SharedViews`, `MissCosts` and `ReferenceCorrection` is the parent of c901d2c0.

[The internals page](../docs/internals/materialized-aggregates.md) describes the result.

## Decisions

The alternatives were rejected by reasoning, and not built.

| Choice | Alternative | Why |
| --- | --- | --- |
| An aggregate names its inputs by site, incarnation and version | By segment id | Segments are replaced all the time: by compaction, and whenever a column is added. |
| The site is a key, or summed | Site attributes as keys; subtracting a moved site | A store moves every 15 s. With the site as a key a move costs nothing, and one aggregate serves every filter on sites. It has up to 32 times the rows, so the search also offers the sum. |
| Large blocks and a few signed ones | Updating rows in place | Scans need packed columns, and a reader at an older version shares the blocks. |
| Each site has its own version in a revision | One version for the shard | A late or offline site would hold back all others. |
| Fixed weeks and four-week periods, tested for each fragment | Calendar months and fiscal periods | Hierarchies are data. The test covers months, conditions on dates and integer date keys alike. |
| Results catch up when they are read | Maintaining them at each version | Thousands of results at 90 versions cost more than their reads. |
| A lost minimum or maximum drops its period | Recomputing its group | Stores delete about 50 receipts in 15 minutes, and the period is rebuilt only if it is read again. |
| A standby builds from descriptions | Copying the blocks | It has the rows, and the blocks use the dictionaries of their process. It doubles the CPU time of building and maintenance. |

## Measurements

The [in-process benchmark](../docs/internals/development.md#measuring-one-component), on 4 cores with a 7 GB pool. It leaves out fragments by customer, cross-site joins and
bounds on timestamps. Each figure is one run at a load average of 40 to 170 on 32 threads, which inflates CPU time up to twofold. In these runs the
benchmark's reference versions let some code maps outlive a change, so maintenance is understated.

| 347 million rows | Fragments | CPU s | Billion rows; aggregate rows |
| --- | --- | --- | --- |
| `dashboards`, cold burst | 2,661 | 102 | 3.7; 1.4 |
| Second and third burst | 2,686, 2,646 | 7.7, 7.6 | 0.55, 0.48; 0.39, 0.38 |
| 15 minutes between them, of which maintenance | 5,693 | 109, 26 | 7.4; 0.9 |
| A burst of another seed; one of `mixed` | 2,676; 2,201 | 12; 21 | 1.1; 0.45, and 1.6; 0.66 |
| `mixed`, second and third burst, at three times the load | 2,208, 2,210 | 12, 16 | 0.88, 0.93; 0.27, 0.31 |

The aggregates took 1.9 GB of heap, and no disk or link bytes. Between bursts, analysts' scans of rows, builds and maintenance each take a quarter to a third.

Each level by itself, with 87 million rows and two runs at a time:

| `dashboards` | Second burst: CPU s | Billion rows; aggregate rows | The 15 minutes before it: CPU s |
| --- | --- | --- | --- |
| Everything | 4.7 | 0.18; 0.16 | 50 |
| No results of fragments | 3.2 | 0.26; 0.21 | 51 |
| No weeks or four-week periods | 4.1 | 0.25; 0.17 | 47 |
| Only results | 14 | 5.2; 0 | 53 |

The aggregates of the shard give all of the gain in CPU time at this size. Results and long periods each save a quarter of the rows, but no CPU time
that these runs can show. Between bursts, building and maintenance cost about what they save.

| Change | Gain |
| --- | --- |
| Caching the rows of each changed key, skipping keys that a result's filter rejects, and a cost for each aggregate, together | A later burst: 11.5 to 6.4 s. Maintenance of 15 minutes: 55 to 37 s. |
| A higher cost for aggregates with lookups, and half the weight for filtered reads | 101 to 45 aggregates. Maintenance: 37 to 26 s. |
| No demand from bounds on timestamps, with their [conversion to dates](../docs/query-cost.md#bounds-on-a-timestamp) | A cluster of 3 stores: 45 to 4.5 hub CPU-seconds in a 45 s gap. |
| Demand from reads that sites answered, and waiting for a partial copy | Not measured. |

On the hotel schema, with two hubs, a second burst read 100 million rows and 7 million aggregate rows. The first burst's 311 compared answers were right.

### 32 stores

The benchmark now follows the steps of `bench-shard`, with all fragments and 346 million rows, on 6 cores with a 19 GiB heap. These are CPU seconds at load averages of
50 to 240, which change them by up to half. The changes of 7090449b were not measured separately.

| Build | Runs | New burst of 2,000 | Its repetition |
| --- | --- | --- | --- |
| Before 7090449b | 3 | 20, 28, 30 | 11, 12, 14 |
| 7090449b: [sets of codes](expensive-classes.md#sets-of-codes), receipts without a hash table, skipping other sites' runs | 1 | 13.9 | 7.5 |
| 97f27fce | 1 | 13.5 | 7.6 |

A new burst of 10,000 took 56 s, and 31 s when repeated. The aggregates took 1.3 to 2.1 GB. A new burst scans 1.9 billion rows and 0.8 billion aggregate rows, at
3.5 ns each. Its 28 slowest fragments take half of the time, and are shapes that no earlier query had, distinct customers or baskets.

Maintenance is mostly moved products, which the test bed draws by their sales. It takes 3 to 9 s for 90 s of commits, and 20 to 27 s when one of the best sellers moves.

| Change in 97f27fce | Gain |
| --- | --- |
| A [result pays for the rows that it gathers](bugs/kept_result_stalls_a_burst.md) | Not reproduced in this benchmark |
| Searching two-byte codes without widening them | 1.1 to 0.46 ns a row |
| Tried: four codes in a 64-bit word, through a `MemorySegment` | 0.7 ns. The JIT compiler kept the segment's checks in the loop. |
| Aggregating each key's cached rows without copying them again | With the search, maintenance fell by about a fifth: 23.5 to 19.5 s, and 9.3 to 6.7 s |
| `MaxTenuringThreshold=1` | The collector took 0.2 s of a new burst instead of 1.6 s, and 0.8 s of its repetition instead of 0.6 s. |

Reading a moved product's rows from an aggregate that has the product as a key would save most of the rest. Sites do that. At a hub that aggregate is usually by week, so it would serve only some.

### While columns arrive

On six hubs with 32 stores each, the slowest hundredth of the third to fifth bursts was always a year of one category, at 11 to 16 s. The hubs took over ten minutes to copy
that year. These changes follow from their profiles and logs. None was measured by itself.

| Finding | Change (2bef7f13, 46daf814) |
| --- | --- |
| A read that sites had answered counted only once all of its dates were held. So the next burst decoded and scanned the dates that had arrived. | It counts period by period, and idle builds get half of the workers instead of a quarter. |
| One site with other dates, even a warehouse without sales, disabled kept results. A store that was a piece ahead also disabled the aggregates that sum the sites. | The common dates are one region, and regions without rows are dropped. |
| Decoding columns again took 18% of a burst of 10,000. The cache admits by frequency, and kept the columns of replaced segments for two hours. | They are dropped at the next version. |
| Reading a moved product's rows from segments took an eighth of the time between bursts, since each value decoded its group of 256. | A value is read alone, unless its group holds differences. |
| The first distinct count of a shard looked up all customers under one lock. | Known values need only a read lock. |

Our first guess, that the sites' dates differ much, was wrong: the logs had one to five different sets in a shard. One hub used only 4.5 of its 8 cores in a burst, which we could not
explain. In one process, a cold burst keeps 95% of the cores busy.

A year of decoded columns does not fit the cache of a 20 GB heap. With 13 GB, the in-process new burst took 20 CPU-seconds instead of 13.5.

## What failed

- **A [wrong answer](bugs/waiting_request_reads_newer_aggregate.md)** that only a real cluster showed.
- **A second wrong answer,** which a later test found: a kept result derived a measure under a condition on the site from the unfiltered measure.
- **Without a cost for each aggregate,** the search built 207 in half an hour. Compiling the product lookups of each for each version took a third of the maintenance.
- **Results first cost 42 ms for each catch-up,** more than many scans, because each searched all blocks for the products that had moved since.
- **The search could loop.** It added common keys to its choice and then lowered the demand only to the wider aggregate's cost, so the narrower one gained again.
  Seed 9 of the differential test with 10 rounds did not end.
- **The size estimate is up to 7 times too low** for tables with one row for each key, and 2 to 3 times for a site and four weeks. Existing aggregates now bound it from below.
- **A hub that is still copying columns gains little.** At 32 stores with default settings, the fourth burst read 3.4 billion rows. Reads that sites had answered left no demand,
  and each subset of sites that held a column got its own aggregates.

## Not done

- Aggregates are not stored on disk, so a restart builds them again.
- Aggregates that sites send, and a site's base aggregates, are scanned directly. No coarser ones are derived from them.
- Distinct customers and per-receipt subqueries are not materialized.
- Analysts' sessions look like lasting demand, so much of what is built between bursts is read little.

## Samples by period, and a bound on a query's catch-up

Sizes were estimated from a sample of one block, which misses the keys that vary by date, so aggregates came out up to 28 times too large. Since 7cf8c59a the sample spans the period and the sites of the candidate.
A query also corrected a kept result for a moved popular product at many times the cost of a scan, under one lock. It now estimates the product's rows, values each at 400 scanned rows, and scans instead if that
is cheaper, or if the lock takes longer. Neither change was timed by itself.
