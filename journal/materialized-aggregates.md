# Materialized aggregates of a shard

## Problem

A hub kept a [summary](fragment-evaluation.md) for each block and view. A fragment therefore visited every site and block, and corrected each
summary for every moved product. A burst over 32 stores took 31 to 39 CPU-seconds without distinct customers and cross-site joins, and a repeated
one cost as much as a new one. The budget was 8. The last commit with summaries, `SharedViews`, `MissCosts` and `ReferenceCorrection` is the parent of c901d2c0.

[The internals page](../docs/internals/materialized-aggregates.md) describes the result. [Later work](idle-time.md) moves results between bursts, and stores aggregates on disk.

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

- Aggregates that sites send, and a site's base aggregates, are scanned directly. No coarser ones are derived from them.
- Per-receipt subqueries are not materialized.

## Samples by period, and a bound on a query's catch-up

Sizes were estimated from a sample of one block, which misses the keys that vary by date, so aggregates came out up to 28 times too large. Since 7cf8c59a the sample spans the period and the sites of the candidate.
A query also corrected a kept result for a moved popular product at many times the cost of a scan, under one lock. It now estimates the product's rows, values each at 400 scanned rows, and scans instead if that
is cheaper, or if the lock takes longer. Neither change was timed by itself.

## All templates at 32 stores

At 640 sites a hub took 22 to 69 CPU-s for a warm burst. The in-process benchmark now writes each fragment's CPU time and rows (`output_directory=DIR`).
These runs have `--templates all`, 346 million rows, `gap_s=300 burst_count=3 is_sole_hub=0`, 5 cores and a 19 GiB heap. Each is one run, at load averages of 20 to 220.
Equal builds differ by about a fifth, since the cold burst chooses other aggregates each time.

### Where the time went

| Kind of fragment, in two bursts of 805af28c | Fragments | CPU s | Billion rows | Why it read rows |
| --- | --- | --- | --- | --- |
| Sums and counts | 5,141 | 13.6 | 1.8, and 2.0 of aggregates | Mostly, an aggregate of its shape lacked its dates. Months and quarters needed aggregates by day. |
| Distinct customers | 107 | 8.3 | 0.9 | No aggregate could serve them. |
| Subqueries for each receipt | 37 | 3.2 | 0.2 | The same; their output is as large as the receipts. |
| Distinct receipts | 280 | 2.6 | 0.7 | They need exactly their keys. |
| Minima and maxima | 278 | 2.1 | 0.4 | Rare measures |
| Over 100,000 rows of output | 11 | 1.7 | 0.1 | Too large to keep |

The 20 dearest fragments take 40% of a burst, and lie beyond its p99. Between bursts, maintenance took 89 of 232 s in 15 minutes: 55 for moved products and 26 for finding lost extremes.
In four hubs' profiles of the third burst at 640 sites, searches, builds, maintenance and catch-ups took 27 of the workers' 92 s.

### Result

| CPU s of the process (billion rows of the table) | Bursts 2 and 3 | A new burst | Its repetition | 20 minutes between them |
| --- | --- | --- | --- | --- |
| 805af28c, with one more burst before the new one | 15.2, 12.1 (2.1, 1.5) | 20.0 (2.4) | 11.5 (0.7) | 329 |
| The faster scans of f037b3c2, with the earlier selection and maintenance | 13.0, 10.8 (2.2, 1.6) | 15.4 (2.7) | 13.0 (0.9) | 288 |
| 6e3f48a0, whose 100 checked fragments were right | 12.3, 9.6 (1.9, 1.6) | 12.7 (2.8) | 9.2 (0.9) | 223 |

So these changes save about 15% of a burst, which is near the noise, and 22% between bursts. **They do not lower the rows that a warm burst reads.** The selection now spends on the reads
that cost CPU time, and leaves those that an index makes cheap. The aggregates take 2.1 GB, as before, and no disk or link bytes.

A burst's roofline is about 1.3 s: 3,100 fragments at 0.25 ms, and 14 million rows of output at an assumed 40 ns. A repetition is 7 times above it.
That of a moved product is about 0.1 s, for searching 700 MB of codes and gathering 300,000 rows. It takes 0.7 s.

| Change | Gain by itself |
| --- | --- |
| Lost extremes are found among the rows that share a key with a removed row, after updates of other columns have cancelled. | 24 to 0.4 s in 20 minutes |
| Calendar months replace four-week periods. | An aggregate by site, supplier and department has 0.5% of the rows by month; those by day had 2.6% to 4.6%. Not timed. |
| Distinct counts read aggregates that have the counted column as a key. The selection finds one with a row for each receipt, at 7% to 12% of the rows. | Customers with a discount over five weeks: 0.17 to 0.045 s. It serves no filter on products, and the class gained only a tenth. |
| Demand is measured CPU time, instead of rows times 1 or 0.5. | With the previous row, a new burst without its 20 dearest fragments: 7.3 to 6.6 s. Between bursts: 179 to 245 s, for twice as many aggregates. |
| An aggregate costs 0.15 s, or 1.2 s if a looked-up column has lately changed. The first read with some value counts a hundredth. | 124 to 53 aggregates, and 245 to 190 s in 15 minutes |
| Recurring fragments weigh 4 times more. | A repetition: 1.25 to 0.77 billion rows, with a factor of 5 |
| A burst's reads weigh 3 times more. | None measurable |
| An aggregate that is built from the table gets the common keys, up to 40% more rows or 0.3% of the table's. | A new burst: 2.85 to 2.0 billion rows, but 2.8 in the next run |
| A distinct count by a changing attribute is charged for its corrections. | Moved products: 75 to 55 s in 20 minutes |
| Builds run ahead of a burst only from 600 million queued rows for each worker, maintenance waits up to 2 s, and a dear catch-up waits for its read's turn. | Not measured: this benchmark announces no version during a burst. |
| [Sizes are sampled from a full date](bugs/size_sample_of_current_date.md). | Only on a cluster |

### What failed, and what was rejected

- **More aggregates.** `hub.aggregate_repeat_count=6` filled the budget of 3.3 GB and saved 4% of a new burst. A new burst's dear fragments are each the first of their shape and dates.
- **The first distinct counts from aggregates were slower than scans,** at 2.1 s against 1.1. Each read searched all rows for the values of negative rows. Only the dates with one are now searched, once.
- **A sample of 32,768 rows hides a pair of wide keys.** Customers by product were estimated at 9% of the rows, and built again for each burst of demand. A build now stops at 30%, and its two widest keys are remembered.
- **Aggregates with over 62 bits of keys** were built, and lost at their first merge. The search now multiplies the keys' value counts.
- **One summary of a moved product's rows for all aggregates** would save only the aggregation, which is a fifth of a correction. Searching and gathering are the rest. Not built.
- **Corrections from an aggregate by product** avoid the search only if every aggregate of a date has such an ancestor. Those by site and day have none. Not built.
- **Kept sets of customers** would need the rows of a moved product's customers again. After 15 minutes that is most customers, for any grouping by category. Not built.

## One mechanism

The summaries and shared views are gone. `hub.aggregate` remains, although its rows have the same columns, because it has another job.

| | `engine.aggregate` | `hub.aggregate` |
| --- | --- | --- |
| Saves | CPU time | Link bytes, and answers while a site is offline |
| Source | Rows that the node holds | A transfer from one site, where the hub lacks the columns |
| If it is lost | A scan | A transfer, or an unanswered query |
| Storage | Heap blocks in the process's dictionaries | Checksummed segments on disk, copied to the standby and pinned for outages |
| Definition | Chosen from shapes, for a shard | Any that the planner shares, with filters and site-local subqueries |
| A moved product | Its rows are gathered. | The site sends a difference. |

The arithmetic is shared: `hub.aggregate` calls the engine to aggregate signed changes and to merge rows, and a site computes its differences with the engine's `ChangedKeys`.
The only leftover was the interface `hub.aggregate.MaterializedAggregate`, which was meant to unite the two and had one implementation. Its last commit is the parent of bdb1c869.

## The rules of selection

| A read | Weight |
| --- | --- |
| Whose fragment was also read at least 9 versions earlier | 2; otherwise 0.5 |
| In a burst | Times 3 |
| That is the first with one of its values or measures | Times 0.01 |

1. For an expensive shape, it considers the shape itself and its raw keys, with and without the site, for each period. A sample of full dates estimates their sizes.
2. It adds other shapes while the savings grow faster than the cost of building and maintaining, and then the common sums and keys that are cheap to evaluate. Those may add 40% of rows, or reach 0.3% of the table's.
3. It builds the periods in which the savings, times `hub.aggregate_repeat_count`, exceed that cost. Between bursts, the scan counts an eighth, bytes count too, and half as many savings again are expected over all dates. A small aggregate thus gets them all. No read pays for two aggregates. A build stops at 30% of the table's rows.

Builds use half of the workers. They stop when a burst arrives, and resume 4 s after its last task, or after a minute of sustained load. A burst of over 5 s gets those whose savings exceed their full cost 12 times. Only while about 2 s of reads are queued do builds run ahead of them, and then only those reads count, at 30% of their rows.

## Distinct counts across sites

A distinct count across sites, such as of customers, reads an aggregate that has the counted column as a key. It takes each row by itself, and adds up only
the keys that have a negative row.
