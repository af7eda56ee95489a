# Where a site's CPU time goes in a cold burst, and in a restart

## Problem

At 640 sites, a typical store took 11 to 14 CPU-seconds for the cold burst and the largest 38 to 43. Two profiles had explained only half of that.
After a power loss, 16 sites on 8 cores took 35 s to return. [cold-burst.md](cold-burst.md) has the earlier work.

The test bed had three stores of about 7, 8 and 17 million sales rows and a warehouse, or one store of about 64 million. Sites had `-Xmx1g -XX:ActiveProcessorCount=1`,
and shared four cores with a hub and a coordinator. The burst had 2,000 `dashboards` queries for a chain of 32 stores, with commits, and gave each store about 650 scans.
The machine's load average was 40 to 150, so CPU times are high and differ by 15% between runs. All figures are single runs.

## The profile

These are shares of async-profiler's samples, which covered three quarters or more of the process's CPU time.

| Templates; million rows; build | `all`; 7; 1dfea8c0 | `all`; 17; 1dfea8c0 | `varied`; 7; changed | `all`; 64; changed |
| --- | --- | --- | --- | --- |
| CPU-seconds | 14.3 | 17.8 | 16.3 | 24.4 |
| JIT compilers | 22% | 22% | 16% | 12% |
| Class loading, linking and deoptimization | 5% | 4% | 6% | 3% |
| Garbage collector | 4% | 4% | 5% | 6% |
| Decoding segments, code maps, and scan kernels | 9% | 12% | 10% | 23% |
| Merging, sorting and encoding aggregates | 7% | 8% | 8% | 18% |
| Routing and planning scans | 10% | 7% | 6% | 5% |
| The queue, the workers, and the engine's chunks | 7% | 7% | 7% | 6% |
| Requests, replies and TLS | 9% | 8% | 7% | 5% |
| Copying reference columns | 8% | 6% | 6% | 3% |
| Code maps in DuckDB | 4% | 4% | 5% | 3% |
| Scans in DuckDB | 2% | 3% | 6% | 2% |
| Column transfers | 0% | 3% | 6% | 4% |
| Commits, versions and maintenance | 3% | 3% | 3% | 2% |
| Timers | 2% | 2% | 2% | 1% |
| The JVM's thread scheduling, and incomplete stacks | 7% | 7% | 7% | 6% |

**No part of a typical store's time exceeds a tenth, except the compilers.** Of its samples in Java code, 54% were in C1's code and 14% in the interpreter, even after the warm-up.
Nine times the rows cost twice the time.

## Changes

In each comparison the first store ran 1dfea8c0, so that the ratio to it cancels the machine's load.

| Build of the other two stores | Second store, as a multiple of the first | Third store |
| --- | --- | --- |
| 1dfea8c0, two runs | 1.07 and 1.09 | 1.25 and 1.28 |
| The changes below, without an AOT cache | 0.96 | 1.09 |
| With the cache of `carpool train` | 0.90 | 1.05 |

So a store gains 12 to 14%, and 17% with the cache. **The goal of a half is missed.** The oracle agreed with all 261 compared answers of the last run. No change alters a codec or a plan, and the bytes stayed within their variation.
Each change's own gain is its part of the profile, as a share of the store's earlier time:

| Change | Gain | Cost |
| --- | --- | --- |
| The warm-up also decodes, and has NULL keys, selective filters, filtered measures and two raw keys. A burst then deoptimizes 103 methods instead of 178. | 4% | About 2 CPU-s at the start |
| A reference column is inserted with one statement instead of five, and its ranks are read as vectors | 2% | |
| With 32 pending requests, replies wait 150 ms for their packet instead of 20 | 2% | That delay, behind a queue |
| Expressions compare without method handles and stay the same object if a rewrite changes nothing. A scan of a base aggregate is planned once, and one worker's steps need no further thread. | 4% | |
| The site's AOT cache links its classes, and the training has base aggregates and all templates | 4% | 13 MiB of an idle site's memory, by [an earlier measurement](process-memory.md#aot-cache) |

An idle small site with that cache had 167 MiB resident and 81 private, against 163 and 102 without any. A build in the checkout has no cache; `bin/package` includes it.

The profiles also showed [a false dependency](bugs/merged_aggregate_assumes_false_dependency.md), which cost the third store 2 CPU-s in one run.

## What failed

| Option | Result |
| --- | --- |
| Replaying method profiles, recorded in this very burst | No gain beyond the class linking |
| C1 alone | 17% less at the second store, but its kernels took half as long again, and they decide at a large one |
| C2's thresholds 7 times lower, or 4 to 10 times higher | What the compiler gains or loses, the compiled code loses or gains |
| Huge pages; `NewRatio=1`; `MaxTenuringThreshold=1` | No gain. At 64 million rows, the first and the last together doubled the young collections' time. |
| Storing the column costs across a restart | Not built. They take 2 CPU-s, but a hub asks only one site of each size. |

## The codecs

With three stores and `varied`, the hub spent 3% of the burst's 68 CPU-s on decoding aggregates, 3% on decoding columns, 1% on writing those as segments, and 3% on encoding reference columns.
The first three grow with the sites, while the 29% of its compilers do not. Half of the time for aggregates is in the binary decisions of `DecisionModel`, about five for each number.
The profile of columns is flat; the largest part, a tenth, is `AssignmentCoder.codeDraw`. No faster code for the same bytes was found, and none was tried beyond [the earlier attempts](chunk-codec.md#what-did-not-help).

## A restart

All nodes were killed after a burst, and their files left the page cache. Four sites then started on two cores, which is the density of 16 on 8, and the other nodes on two more. The first answer needed every site.

| Build of the sites | Last site healthy | A store's CPU-s until then | First answer |
| --- | --- | --- | --- |
| 1dfea8c0 | 15.2 s | 6.5 to 7.8 | 17.5 s |
| The warm-up waits for the second round of maintenance | 12.0 s | 5.9 | 13.8 s |
| 1dfea8c0 with its AOT cache | 10.3 s | 4.4 to 6.6 | 12.0 s |
| The delayed warm-up, and the new cache | 9.0 s | 4.2 | 12.1 s |

The first sites had spent the cores on their warm-up, over 20 CPU-s each here, while the others were starting. The delay costs a burst in a restarted site's first minute its compiled code.
In the last row the coordinator was healthy last, after 10.5 s. A site's remaining start is flat: the compilers, DuckDB, the log's replay, the configuration's JSON and the TLS context take a tenth each or less.

## What stands in the way

- A typical store runs about 650 scans through much code that a new JVM has not optimized. Only fewer scans remove that, and they [cost bytes](window-search.md#the-price-of-a-transfer).
- The largest store needs 4.5 CPU-s for its kernels and 3.7 for merging and encoding, on one worker.
- A warehouse without sales ran 535 scans, mostly of empty tables, and copied their reference columns. It took 10 CPU-s.
