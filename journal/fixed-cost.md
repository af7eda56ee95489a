# The fixed cost of a query at the coordinator

## Problem

A coordinator of 4 cores should serve 5,000 distinct one-store queries a second, which leaves 0.8 ms for each.
[compile-cache.md](compile-cache.md) and [residual-interpreter.md](residual-interpreter.md) have the two largest parts. This entry has the rest.

All figures are CPU time, from single runs. The whole cluster and its client shared 4 cores of a machine with a load average of 30 to 70,
so ignore differences under 15%. The data had 3 small stores, and the hub held all columns.

## Result

Milliseconds of CPU time for each query, at ee364944 and at 209a4d61. The second includes the one-round dispatch and the hubs' aggregates.

| Load, in this order | Coordinator | Hub |
| --- | --- | --- |
| Third and fourth bursts of 2,000, drawn from 5,135 `dashboards` texts | 6.6, 5.0 to 2.8, 2.1 | 6.5, 3.8 to 3.4, 3.2 |
| One-store over HTTP, 256 connections, after 20 s of it | 3.0 to 0.74 | 2.5 to 0.38 |
| The PostgreSQL protocol, simple, 128 connections | 3.1 to 0.90 | 2.0 to 0.30 |
| The same, extended, with a `Parse` for each query | 3.4 to 0.94 | 1.6 to 0.27 |

A lone query over the extended protocol waited 13.4 ms before, and 5.6 ms after. Residuals are now 5% of the hub's time in a third burst.

## The JIT

A query runs through much code once, so C2 was a third of the coordinator's time until about 50,000 queries had passed.
Milliseconds for each query, in four bursts of 2,000 `dashboards` queries and then three times 10 s of one-store queries:

| Options | Bursts | One-store |
| --- | --- | --- |
| Default | 17.4, 4.9, 4.2, 3.2 | 2.4, 1.7, 1.0 |
| `InlineSmallCode=600`, `FreqInlineSize=70`, `MaxInlineLevel=5` (chosen) | 14.0, 4.3, 3.0, 2.1 | 1.3, 1.1, 1.2 |
| C1 only | 10.0, 4.2, 3.4, 2.8 | 3.0, 3.0, 2.5 |

Less inlining costs about a tenth once everything is compiled. The hub keeps the defaults, since its scans need inlining.

A wrong guess: that C2 drops its queue between bursts, and would finish in the gaps if it kept it. With no timeout for compile tasks and no
feedback from the queue's length, the third burst took 2.4 ms against 2.3, and with lower thresholds too, 3.0.

On a later build:

| Options | Bursts | One-store | Collector |
| --- | --- | --- | --- |
| The chosen ones | 16.9, 3.8, 3.3, 1.6 | 1.5, 0.98, 0.97 | 0.05 to 0.06 |
| With the AOT cache of `carpool train` | 12.5, 4.5, 3.6, 2.4 | 1.6, 1.1, 0.99 | 0.05 to 0.06 |
| With `MaxTenuringThreshold=1` and `-Xms2g` | 15.9, 3.7, 3.1, 2.1 | 1.3, 1.0, 0.95 | 0.02 to 0.03 |

The AOT cache saves a quarter of the first burst, and nothing later: JDK 25 stores classes and profiles, but no code. It also exists only after
`carpool train`, and for one JDK build. So the warm-up classes stay. The tenuring threshold was kept, and not measured without `-Xms`.

## Other changes

| Change | What it removes |
| --- | --- |
| A read barrier is Raft's ReadIndex | A log entry and its fsyncs for each `Parse`. Ratis's own read path was not used: only this code knows which peers have caught up, and a peer with an old disk may have forgotten its term. A node that has not caught up still appends a barrier. |
| The first page comes with the hub's reply | One call and one file read for each answer that is read at the leader. Up to 16 MiB of pages wait 10 s for their first read. |
| HTTP copies a page's JSON | Parsing and writing the rows again |
| Admission counts slots | Two copies of the map of users under its lock, below the capacity |
| Followers do not compile in advance (`Precompiler`, last in 3a8544f4) | Two of three compilations. A new leader now compiles the active queries. For 2,000 new texts on 4 cores, that is an estimated 0.5 s, or 2 s if it has compiled nothing before. The failover was not timed. |
| Pooled zstd contexts and JSON buffers | About 3% of the profile |
| The replay's HTTP client uses blocking sockets | 0.63 ms of client time for each query became 0.28 ms. |

## Bursts, and many hubs

| Commit | Change | Gain |
| --- | --- | --- |
| 010cce43 | A hub evaluates each conjunct of a site filter by itself, and the leader resolves lists of site ids. Each new combination had cost a round trip and a DuckDB statement, for which its window waited. | Not measured alone |
| 70b7033d | Under load, log entries are up to 8 ms apart, and a burst's outcomes wait 25 ms for each other. A partitioned step runs on as many hubs as its size needs. | Not measured alone. It adds those waits. |
| 9001168b | Lower compile thresholds, no timeout for compile tasks, and huge pages | Five bursts: 21.3, 5.2, 4.0, 3.5 and 3.1 CPU-seconds became 24.5, 5.4, 2.7, 2.6 and 2.9, in two clusters side by side. So the wrong guess above was half right, and the first burst pays for it. |
| c568e525 | The site assignment is encoded once, and each set of sites is divided among the hubs once. Windows are 0.3 ms further apart for each hub that they call. | Below |
| 620cb639 | A query keeps its compilation from its admission to its start. The full statement cache dropped new texts within milliseconds. | One of two compilations of a new text. Not measured. |

`bench-leader`, with 3,000 SIMULATED sites and 100 hubs. All processes shared 4 cores of a busy machine, and the leader got under two. Single runs.

| Leader | Before c568e525 | After |
| --- | --- | --- |
| 250,000 queries an hour: cores, median, p99 | 1.6, 0.09 s, 0.40 s | 1.1, 0.04 s, 0.18 s |
| First burst of 10,000: CPU s, p99 | 53, 36 s | 55, 31 s |
| The same burst again | 13.0, 7.2 s | 8.5, 4.6 s |
| A burst of other texts | | 21, 11.9 s |

The first bursts are bound by the JIT compiler and by compiling SQL.

`bench-shard` used to add up the planning time of a burst's windows, which counts a wait once for each overlapping window. Since ca16d435 it also reports the time
during which any window was being planned, and the longest window. In the last two bursts of the two clusters above, those were 0.7 to 0.8 s and 0.07 to 0.09 s.

## Not done

- **Executing while the submission commits.** It saves one commit of a lone query's wait and no CPU time. The query has no id before that
  commit, and a new leader finds the hubs' runs by their ids.
- **The hub's result log** takes 0.03 ms for each query, and the history and the submission archive 0.04 ms together.

## What remains

The last full profile, of 0.97 ms, was flat: binding 0.24, request threads 0.19, Netty 0.13, the scheduler 0.10, Ratis 0.08 and the collector 0.05.
In a third burst, the JIT is still a quarter of the samples, and nearly half of the Java samples are in C1's code or the interpreter.
The next step is a cache by the statement's tokens, which would skip the binder.

In a later profile of 0.75 ms, binding a `LIMIT` folded a cast of the default offset, and each fold looked up the JVM's thread bean. 81cf6afc removes both, which were 2% of the samples.
Compiling is still 29%, and JSON 13%. Lexing twice, hashing the request twice and compressing the history are 1% to 2.5% each. The throughput was not measured again.
