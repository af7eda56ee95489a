# Where the time goes

## First table: commit 4b4bc3cf, on outside workloads

This is one run, made by others with data and workloads that were written without sight of the product. It was not repeated here. [The whole chain](whole-chain.md) has the project's own runs.

| Setup | |
| --- | --- |
| Sites | 640, with 430 days of 25,000 lines on average: 7 billion rows, which is 1% of the brief's size. 16 shared each machine of 8 cores, with a heap of 1 GiB and one visible core. |
| Other nodes | 20 hubs of 8 cores in two zones, and 3 coordinators of 4 cores, with default settings |
| Links | Round trips of 10 to 80 ms, loss of up to 0.5%, an MTU of 1500, and each machine capped at the sum of its sites' links |
| Writes | A commit at each store every 8 s, and a change of reference data every 15 s |
| Checks | All 47,449 queries were answered. The 365 that an oracle computed too were equal. |

### Waits against the limit

A wait lasts from the scheduled submission to the last row. A warm limit spreads over the 160 hub cores 0.8 ns for each row that the hubs read around the burst, and 0.4 ms for each query at each hub, and adds 0.15 s of round trips.
The cold limit is the time for the largest store's scans, at 1.5 ns a row on half a core.

| Requests, seconds | Median | p99 | Last | Limit | p99 / limit |
| --- | --- | --- | --- | --- | --- |
| Cold burst of 2,000 | 23 | 39 | 40 | 2.5 | 16 |
| Second burst | 1.9 | 5.9 | 18 | 0.5 | 12 |
| Third burst | 3.8 | 10.9 | 16 | 0.5 | 22 |
| Burst of new dashboards | 0.8 | 3.2 | 4.3 | 0.6 | 5 |
| Burst of 10,000 | 5.7 | 11.4 | 12 | 1.5 | 8 |
| Between bursts | 0.13 | 3.0 | 19 | 0.02 | 150 |
| Burst while a hub loses power | 2.4 | 12.6 | 110 | | |
| Burst while a zone, the leader and 32 sites lose power | 1.5 | 21 | 46 | | |
| Burst while all nodes lose power | 57 | 126 | 149 | 35, their restart | 3.6 |

### Machines

A node counts as finished at 95% of the CPU time that it spent above its earlier rate before the burst's last answer. The shares were sampled from `/proc/stat` twice a second, until 90% of the nodes had finished.
Sending is busy time outside the nodes' processes, and stolen time went to the hosts of the virtual machines.

| Burst and nodes | Half, s | 90%, s | Last, s | CPU-s | Computing | Sending | Disk | Stolen | Waiting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold, sites | 37 | 37.5 | 40 | 7,149 | 58% | 1% | 0% | 5% | 36% |
| Cold, hubs | 36 | 37 | 37 | 2,580 | 42% | 3% | 0% | 13% | 42% |
| Second, hubs | 15.5 | 17.5 | 18 | 1,657 | 57% | 2% | 0% | 11% | 30% |
| Third, hubs | 12.5 | 14 | 15 | 1,556 | 64% | 2% | 0% | 7% | 27% |
| Third, sites | 6.5 | 11 | 16 | 191 | 4% | 1% | 0% | 4% | 90% |
| New dashboards, hubs | 4.5 | 5 | 5 | 269 | 33% | 2% | 0% | 7% | 58% |
| 10,000, hubs | 10 | 11.5 | 12 | 1,281 | 65% | 2% | 0% | 7% | 25% |
| 10,000, coordinators | 10 | 10.5 | 10.5 | 66 | 48% | 8% | 0% | 17% | 26% |

What an idle machine waited for was not measured. The queries' own records divide their mean wait as follows, and overstate the transfer.

| Seconds | Queue | Planning | Transfer | Execution | Admission, log and client |
| --- | --- | --- | --- | --- | --- |
| Cold burst | 0.5 | 1.2 | 14.2 | 5.6 | 2.1 |
| Third burst | 0.3 | 0.1 | 0.3 | 2.5 | 1.1 |
| Its slowest 1% | 0.2 | 0.2 | 4.1 | 6.3 | 1.1 |
| Burst of 10,000 | 1.0 | 0.6 | 0.4 | 1.9 | 2.6 |

### Why the last ones were last

They had more work. The last three hubs of the third burst spent 80 to 98 CPU-s, and the median hub 77. The five that lost the most time to their hosts were not among them. From 90% to the last hub took at most 1 s, and no hub sent more than 18 Mbit/s.

| Share of four hubs' profiles | Scans that DuckDB runs | Building aggregates |
| --- | --- | --- |
| Third burst | 50% | 21% |
| Burst of 10,000 | 43% | 25% |
| Between bursts | 39% | 7% |
| New dashboards | 1% | 28% |

- The few queries that the engine cannot evaluate dominate. `ChunkScanFunction` hands their rows to DuckDB one value at a time, which is 34% to 60% of that share.
- The costliest is a top N's key query on columns that the hubs hold. One took 800 CPU-s and 110 s, and moved 84 bytes. Self-joins on a receipt took about 95 CPU-s each, and one customer's lines 50 to 460.
- After the power loss, the slowest 1% executed for 76 s, while the hubs rebuilt their aggregates.
- In the cold burst, scans were 13% of two sites' profiles, the JIT 19% and DuckDB about 20%.

Site links carried 13,965 MB in the first 32 minutes, of which 12,397 MB were copied columns, and 974 MB in the next 16.

### Conclusion

The hubs are busy and finish together, so each must do less: no key query on held columns, a cheap path for the forms that the engine lacks, and no building of aggregates during a burst.

## Second table: commit 4cfc6826, on the project's held-out workload

One run, with the layout, data and trace of the [run at 69388869](whole-chain.md#third-question), on other machines. [Performance](../docs/performance.md#640-sites) has the commands and the checks.
The nodes had the package's AOT caches; whether the earlier run had them is not recorded. Three hubs and the coordinators ran a profiler at 50 samples a second until the power loss.
Later commits are not in it: the fix of the [quadratic key query](bugs/key_query_takes_quadratic_time.md), the merge before a residual, integer arithmetic as measures, and two changes to the selection of aggregates.

### Waits against the limit

The limits are counted as in the first table, from the rows that the hubs read. The cold one is that table's, and that of the power loss is the time until the last node was healthy.

| Requests, seconds | Median | p99 | Last | p99 at 69388869 | Target | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| Cold burst of 2,000 | 23 | **67** | 75 | 55 | 20 | 2.5 |
| Second burst | 1.2 | 5.9 | 8.9 | 7.1 | | 0.5 |
| Between bursts | 0.09 | **1.6** | 16 | 2.3 | 0.5 | 0.02 |
| Third burst | 0.8 | **9.6** | 11 | 16 | 2 | 0.4 |
| Other dashboards | 1.6 | 5.8 | One timed out | 8.4 | | 0.5 |
| Burst of 10,000 | 8.8 | **29** | 58 | 87 | 5 | 1.9 |
| Other queries at 250,000 an hour | 0.2 | 18 | 61 | 156 | | |
| Fourth burst | 1.2 | 5.1 | 13 | 53 | | 0.4 |
| A zone and the leader are paused | 5.7 | **14** | 42 | 31 | 10 | 0.6, and 2 to detect it |
| The next burst, on 10 hubs | 1.3 | 11 | 19 | 46 | | |
| One hub is paused | 2.8 | **6.3** | 9.4 | | 5 | 0.4, and 2 to detect it |
| All nodes lose power; from their restart | 59 | **237** | 243 | | 30 | 43 |

**Every target is missed.** The warm phases improved by 1.2 to 10 times, the cold burst got worse, and the power loss is far worse than the 105 s of the first table.
That run differs in its workload, and this one also dropped the clean pages of each machine's page cache.

### Machines

The method is that of the first table, and `bench/distributed summarize` prints it. CPU seconds run until the burst's last answer, and include background work. Paused hubs count as waiting.

| Burst | Nodes | Half, 90%, last, s | CPU-s: median, most | Computing | Sending | Disk | Stolen | Waiting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold | hub | 73.6, 73.9, 74.1 | 251.8, 268.9 | 41% | 3% | 0% | 5% | 51% |
| Cold | site | 69.0, 73.9, 75.1 | 16.1, 37.1 | 44% | 1% | 0% | 4% | 51% |
| Cold | coordinator | 7.1, 28.7, 28.7 | 39.2, 81.6 | 30% | 7% | 0% | 6% | 57% |
| Second | hub | 6.0, 6.4, 8.9 | 36.5, 57.8 | 63% | 6% | 0% | 4% | 27% |
| Third | hub | 9.5, 9.7, 10.1 | 38.9, 51.4 | 47% | 4% | 0% | 5% | 44% |
| Third | site | 7.9, 9.7, 11.4 | 1.7, 9.0 | 36% | 1% | 0% | 4% | 59% |
| Third | coordinator | 6.7, 7.0, 7.0 | 6.4, 8.9 | 20% | 7% | 1% | 16% | 57% |
| Other dashboards | hub | 13.2, 13.5, 13.6 | 56.7, 68.6 | 52% | 3% | 0% | 7% | 38% |
| 10,000 | hub | 55.7, 56.4, 56.6 | 325.7, 376.4 | 68% | 5% | 0% | 4% | 23% |
| 10,000 | site | 15.5, 56.2, 58.5 | 5.4, 22.3 | 19% | 1% | 0% | 3% | 77% |
| 10,000 | coordinator | 24.0, 42.3, 42.3 | 44.2, 82.7 | 28% | 9% | 1% | 2% | 60% |
| A zone's loss | hub | 0.8, 36.6, 39.9 | 54.2, 217.3 | 25% | 1% | 0% | 1% | 73% |
| A hub's loss | hub | 7.7, 8.7, 9.2 | 28.5, 52.3 | 41% | 3% | 0% | 10% | 46% |
| Power loss | hub | 147.5, 263.9, 266.2 | 812.6, 1025.1 | 38% | 2% | 1% | 4% | 55% |
| Power loss | site | 213.6, 245.8, 254.1 | 44.8, 90.6 | 35% | 1% | 0% | 3% | 62% |
| Power loss | coordinator | 196.1, 225.7, 225.7 | 149.5, 211.1 | 17% | 5% | 0% | 4% | 74% |

| Mean wait by the queries' records, s | Queue | Planning | Sites | Execution | Admission, log and client |
| --- | --- | --- | --- | --- | --- |
| Cold burst | 1.5 | 1.7 | 15.5 | 4.0 | 1.4 |
| Second burst; its slowest 1% | 0.4; 0.2 | 0.2; 0.2 | 0.5; 5.0 | 0.4; 0.7 | 0.2; 0.2 |
| Third burst; its slowest 1% | 0.05; 0.06 | 0.1; 0.1 | 0.5; **9.9** | 0.7; 0.2 | 0.1; 0.1 |
| 7,367 of the 10,000; their slowest 1% | 3.4; 5.2 | 0.4; 0.4 | 0.2; 2.1 | 1.3; 22 | 3.0; 3.7 |

This build counted the wait of each query that the leader logged as execution, which affects the slowest of those over 10 s.

### Why the last ones were last, and what stands in the way

**The cliff at DuckDB is gone.** In the 40 minutes before the power loss, the hubs left 10 scans to it. The bottleneck has moved, and differs by phase.

| Miss | Measurement | What stands in the way |
| --- | --- | --- |
| Third burst | Its slowest 1% waited 9.9 of 10.4 s for sites. 9% of its queries moved bytes. The busiest sites used 8 to 9 CPU-s, against a median of 1.7, each on one core. | A chain-wide query waits for the slowest site that lacks a column. From minute 15 to 30, 5.5% of the reads needed a site, and one sampled hub copied almost nothing. The [bound of 2N](copies-under-load.md#what-the-first-half-hour-cannot-regain) holds the copies back at one shard; that was not confirmed here. |
| A hub's CPU time in it: 39 s at the median and 51 at most, against 15 | The hubs read 33 billion rows in the 20 to 30 s around it, three quarters of them from columns. In one profile, scans were 54%, with moved products at 17% and reading or decoding columns at 23%. | First reads and distinct counts, which no aggregate serves, and scans that cost [4 to 15 ns a row](row-plans.md) against 0.8. Aggregates fill their 4.7 GB. |
| Between bursts | Not attributed | Probably the same reads at sites |
| Burst of 10,000 | Hubs computed 68% of the time, 326 CPU-s each in 58 s, and three lost a quarter to a third of their cores to their hosts. They copied 0.8 GB of columns in those two minutes. | The same scans. Queueing and admission took 6.4 of the mean 8.3 s. |
| Longest wait, against 10 s | One query timed out. The next longest were 16 s at the normal load, and 61 s at the tenfold one. | That query's cause is found and fixed. |
| A lost zone or hub | Not attributed | Detection takes 2 s, and the standby then has a burst of its own. |
| Cold burst | 90% were answered after 39 s. The rest waited for one hub, whose busy site 423 took 35 CPU-s on a machine that lost 27% to its host. | The largest stores' [flat profile](site-cpu-time.md), on one core. JIT compilation was 36% of a hub's profile. |
| Power loss | Half of the machines were healthy after 16 s. Loading 4 to 4.7 GB of aggregates took a hub 12 to 61 s, and reads wait for only 20. Hubs then used 810 CPU-s each, and were idle 55% of the time. | **The cause is not known.** Over three quarters of the logged waits were for one hub, which had idle workers and read under 3 billion rows in 180 s. It had 4.5 GB reserved and a residual that ran for over 130 s, as with the quadratic key query. Whether that blocked its reads is unconfirmed. |

### Bytes

The links had carried 13.3 GB when the earlier trace ended, against 15.2, and 13.8 GB at the end. The last five minutes, with the power loss, took 52 MB.

At 3 typical stores, 8 hours of `--templates all --rate 4000 --speed 20` took 73.1 MB at 1dfea8c0 and 73.2 MB at 4e8d94a4, in one run each. All 32,062 queries were answered, and the oracle agreed with the 213 and 212 that it compared.
Those stores are copied whole within an hour. Stores too large for that were not measured again.

## One shard, alternating: 1dfea8c0 and 78d1d76b

Each commit ran three times, in turn, on a quiet machine of 32 cores, with 8 typical stores and a hub of 8 cores. The `varied` templates were used for tuning, with other seeds.
No query was missed, and the oracle agreed with the 80 to 84 answers that it compared in each run.

```sh
bin/carpool bench-shard --directory shard --stores 8 --gap 15 --seed 5 --templates varied --phases cold-burst,later-bursts --skip-peer --compare 20 --max-rows 120000000 --timeout 60
```

| Runs 1, 2, 3 | 1dfea8c0 | 78d1d76b |
| --- | --- | --- |
| Cold p99, s | 23.2, 22.5, 17.2 | 16.8, 14.4, 18.4 |
| Warm p99, s | 6.8, 5.3, 5.2 | 4.0, 2.4, 2.7 |
| Warm median, s | 0.51, 0.52, 0.74 | **0.77, 0.74, 0.75** |
| The hub's CPU time in the third burst, s | 94, 80, 85 | 38, 29, 30 |
| In the fourth, s | 94, 86, 76 | 19, 22, 21 |
| Planning a warm burst, summed over its windows, s | 1.8, 3.1, 4.0 | **6.8, 5.2, 6.1** |
| Between bursts, p99, s | 0.90, 0.79, 0.64 | 0.72, 0.51, 0.48 |
| Site links, MB | 101, 92, 87 | 86, 74, 75 |
| The hub's resident memory, GB | 13.9, 12.7, 12.7 | 10.3, 9.4, 8.8 |

The hub does a third of the work, and the p99 is halved. The median and the planning time are worse, and the cause is not found.

The first suspect was 4c0fb67d, which plans a fragment's held and other sites apart. One profile of each side, on 4 small stores and 4 busy cores, does not support that:

| | 1dfea8c0 | After 35854ba2 |
| --- | --- | --- |
| The leader's samples in four bursts: scheduler, cold planner, compiler | 689, 194, 1,510 | 584, 188, 1,236 |
| The fourth burst: seconds, windows, summed planning in s | 21, 254, 1.7 | 4.6, 88, 3.8 |

The planning time is wall time from a window's close, includes the resolution of its filters, and is summed over windows that overlap. It may thus rise because a faster hub lets a burst pass in fewer, larger windows. The cores were busier in the older commit's run, so this needs a quiet machine.

## The cost of the fixes of limits

35854ba2 and 1da4b194 ran alternately on one quiet machine of 32 cores. No query was missed, and the oracle agreed with the 76 to 80 answers that it compared in each run. The ranges overlap, so the fixes show no cost in the main job.

```sh
bin/carpool bench-shard --directory shard --stores 8 --gap 10 --seed 6 --templates varied --phases cold-burst,later-bursts --skip-peer --compare 20 --max-rows 30000000 --timeout 60
```

| Runs 1, 2, 3 | 35854ba2 | 1da4b194 |
| --- | --- | --- |
| Duration of the cold burst, s | 20.6, 17.2, 16.0 | 17.1, 17.2, 17.3 |
| Of the third, s | 5.0, 2.9, 2.8 | 2.5, 2.7, 3.9 |
| Of the fourth, s | 2.9, 2.6, 3.0 | 2.6, 3.0, 3.4 |
| Between bursts, p99, s | 1.36, 1.25, 1.13 | 1.14, 1.42, 1.26 |
| Site links, MB | 65, 62, 81 | 75, 73, 81 |

The links' median is 15% higher, and they also [carried more at 640 sites](whole-chain.md#run-at-8e1fcd32). These runs end while columns are still being copied.
