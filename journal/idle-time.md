# A hub's time between bursts

## Problem

At 640 sites, [building aggregates took 21% to 28% of the hubs' time in a burst](where-the-time-goes.md), even in one of 4 s in which they computed for a third of the time.
Cheap queries set the p99. After a power loss of all nodes, the slowest 1% executed for 76 s. Between bursts, a hub had over 6,000 idle CPU-seconds.

All figures are single runs of `TestingEvaluatorBenchmark` with `copy_count=2`: 16 stores, 173 million rows, 4 cores and a 10 GiB heap, which is half of a hub. The load average was 30 to 150,
so equal builds differ by about a fifth. **Only the last run compared answers.** Other changes to the scans landed between the runs, so row counts say more than times.
`all` had gaps of 900 s. `varied` had gaps of 450 s, and lacked its queries of `line_number`. No change here affects the bytes on site links.

## Builds in a burst

The selector started whenever no read was queued at that instant, which is often true between a burst's windows, and it stopped only at 10 million queued rows for each worker.
`WorkerPool` now records when a burst's task last arrived or started, and builds for past reads and for the standby wait 4 s beyond that. A running partition is abandoned.
This benchmark submits a burst at once, so **it cannot show that gain, and it was not measured by itself.**

Builds ahead of queued reads were meant to repay themselves, and did not:

| Burst without aggregates | `all`: CPU s; median; p99 | `varied` |
| --- | --- | --- |
| Queued rows at their full weight, three runs | 105 to 114; 11.2 to 12.2; 25.9 to 28.1 | 135 to 152; 8.6 to 13.0; 32.5 to 36.1 |
| No builds | 108; 5.7; 25.2 | 117; 6.1; 28.5 |
| At 30%, which was chosen | 100; 7.9; 23.6 | Only together with the costs below: 127; 9.2; 31.0 |

Indexes make most filtered reads far cheaper than the half of their rows that they count for. The builds remain for a burst of 10,000, which was not measured.

## The order of tasks

Ordered by their measured CPU time, 99% of the fragments of `varied` would have ended in 1.4 to 1.9 s. They took 5.0 to 6.0. The last were reads of 5 to 90 ms, whose plans listed 174 million rows
that an index skipped. Ahead of them ran reads of 3 million rows at 130 ns each.

| Change | p99 of bursts 2 and 3, s | The best order, s |
| --- | --- | --- |
| Before | 5.0, 5.6 | 1.5, 1.4 |
| `CostHistory`: the CPU time for each planned row of earlier fragments without their literals | 2.6, 2.8 | 1.6, 1.7 |
| A slow form's scan is divided into tasks of 100 ms | 1.8, 2.0 | 1.0, 1.3 |

The last row's gain is within the noise of its ratio to the best order. The history takes at most 2 MB. Running one site's task first and extrapolating would also serve new forms, but not a fragment of one task. It was not built.

## Results move between bursts

A burst's catch-ups were only 4% of its CPU time, but a result with lookups was kept only from 2 million rows because of them. `ResultMaintainer` moves results after each version, so that factor is gone.

| `all` | Reads of results in bursts 2 and 3 | Their CPU s | The workers' CPU s | 15 minutes between them |
| --- | --- | --- | --- | --- |
| Before | 60, 46 | 0.42, 0.32 | 8.0, 7.1 | 149, 159 |
| Every result of a burst, at each version | 174, 124 | 0.18, 0.09 | 6.5, 6.5 | 203, 209 |

A pass over 1,300 results took 1 to 3 s, and an eighth of them recurred. So a result that has not recurred moves at every fourth version, which was not timed by itself.
The benchmark compresses time and skips passes, so it understates their cost: expect 100 to 200 CPU-s in 15 minutes.

## What to build between bursts

Reads of a year took their edges from rows, 2.4 million each, because the small aggregates by day had only the dates of earlier reads.

| Costs between bursts | `all`, burst 3: million rows; MB of aggregates; maintenance s | `varied`, burst 3: the workers' CPU s; MB; maintenance s |
| --- | --- | --- |
| Before | 807 and 785; 1,140; 62 and 72 | 13.9 and 9.6; 1,634 and 1,730; 21 and 23 |
| The scan counts an eighth, half of the savings again are spread over all dates, and an aggregate's fixed cost is halved | 564; 1,559; 96 | 16.1; 1,792; 42 |
| Chosen: the full fixed cost, and 10 rows for each byte | 509; 1,137; 57 | 6.8; 1,445; 20 |

**The second row failed on `varied`:** it filled the budget of 1,792 MB, and evicted the aggregates with minima. Both runs of `varied` after the first row also have these two changes, which were not measured apart:

- A key or sum is no longer added as common if it has over two operations on several columns. One with a quotient had joined most aggregates, and a year's build took 18 s.
- A measured row may cost 36 ns instead of 12.

The spread savings first favoured a second aggregate over the extension of one, which could not claim them on its own dates. It now does. A duplicate that won the search and was then refused also kept a stopped build from resuming.

## Restarts

| Option | Cost |
| --- | --- |
| Store the descriptions, and build the best first | The scans of a cold burst, from a cold disk. It remains for what cannot be loaded. |
| Rewrite each aggregate now and then | 14 CPU-s and 549 MB each time, so the copy would be many moved products behind |
| Chosen: append the new blocks every 30 s | That once, and then the signed blocks. A file is rewritten when half of it is unused. |

Loading 1,667 MB of aggregates took 14 CPU-s from the page cache. The next burst took 16 CPU-s and had a p99 of 2.6 s, against 105 and 25.9 without them, of which about 30 CPU-s are the JIT compiler's.
On a cluster of 3 stores, both hubs loaded all 10 aggregates after a SIGKILL of every node, and the oracle agreed with the 82 answers that it compared. Unsynchronized writes were not dropped in that test.

## Result

| `all`: the workers' CPU s; p99 s | Without aggregates | Burst 2 | Burst 3 | A new burst | The same after a restart |
| --- | --- | --- | --- | --- | --- |
| 1dfea8c0; the new burst followed 15 more minutes | 37.6; 26.6 | 8.0; 1.8 | 7.1; 1.5 | 12.0; 2.6 | As without aggregates |
| With these changes, and the faster scans that landed meanwhile | 32.5; 21.3 | 4.4; 1.2 | 5.4; 1.6 | 6.0; 1.3 | 10.1; 2.7 |

The aggregates took 1,140 MB in both runs at burst 3, which read 574 million rows instead of 807. After the restart, DuckDB agreed with all 150 sampled fragments.

## What stands in the way

- **First reads.** In burst 3 of `all`, fragments that no earlier query had took 3.7 of 7.1 s. Distinct customers took 1.5 s, and no aggregate or result serves them.
- **Minima and maxima by a product's attribute** need an aggregate by product, which rarely fits. They took 2.8 of 13.9 s in `varied`, and are most often those of the date.
  Recomputing only the groups that a moved product leaves would allow small aggregates, but it must rewrite their blocks at each move. It was not built.
- **Maintenance** takes 0.6 CPU-s for each version, over a third of it to gather a moved product's values from the segments. Queries move to a version after 4 s, so it can yield to a burst for only 2.
- **Memory.** `varied` fills the budget within half an hour, and a real hub also holds its standby's aggregates.
