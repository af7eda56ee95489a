# Faults at peak load

## Problem

The unit tests and the simulation check each role alone. The promises concern a whole cluster in a burst, so `bench/faults` injects each fault into real processes, and passes the clients' history to the checker.

## What the scenarios found

| Finding | How we knew | Response |
| --- | --- | --- |
| **A wrong answer.** A distinct count was 146 instead of 117, in 4 of 1,759 answers of one cluster. | The oracle, in the clock scenario. The excess was exactly one store's count. | A statement is prepared and executed in one transaction (472dfd2). |
| A standby hub could not answer for an offline site after the primary failed. | From the code: it held cells, but no confirmation of their version. | The standby copies the site's change log, confirmations and subscriptions. |
| A hub kill in a cold burst cost 15.3% more site bytes. 42 of the 52 kB were transfers. | Scenario `hub` | Transfers of up to 256 KiB travel inside the standby's offers. The next run measured 2.9%, with a larger burst. |
| A silent site delayed the first query by 15 s: 3 s until the probe, 10 s until the transport closed, and a wait for the reconnection. | Measured earlier | The site counts as unreachable 2 s after the probe. Its downloads stay open. The first query now waits 5.0 s. |
| Two hub failures lost a result, however far apart they were. | From the code | `ResultRepairer` |

The wrong answer had nothing to do with clocks, which was the first guess. DuckDB drops a filter that the table's statistics prove true when the statement is prepared. A hub prepared a roll-up of one store's only segment, a standby copy of another store arrived before the execution, and the fragment cache kept the sum. Preparing, inserting and executing by hand gives the same 55 + 29. The default sample of the runner is therefore every answer: a 20% sample showed only one of the four.

The extra bytes were first blamed on TLS handshakes. The ledgers showed transfers instead. Copying one needed an SQL worker on each hub, and a burst occupies those.

## Options not built

- **Shorter transport timeouts for silent sites.** They would close congested links and discard their downloads.
- **Every transfer inside its offer.** The standby would decode the site links' slow format a second time.
- **Repair driven by the leader.** It would also cover results from before a hub's restart, but needs the query log to record each move.

## Figures

```sh
CARPOOL_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 taskset -c 20-23 \
  python3 bench/faults --products 200 --lines-per-day 60 --burst-size 500 --sample 0.2
```

Two such clusters shared 4 cores with other work, at a load average of 130 to 340 on 32 cores. Without any fault, a burst took 19 to 74 s. **Waits and byte differences therefore say little**: windows, versions and covers all depend on timing. Each row is one run, and the runs span several commits. The hub and paused-leader rows use `--burst-size 800`.

| Case | Figures | Verdict |
| --- | --- | --- |
| No fault, cold and warm | Longest wait 74.0 and 38.2 s; 475 and 236 kB | |
| Hub killed, cold and warm | 304 and 489 queries on it, none failed; 62.4 and 15.5 s; bytes +2.9% and -58% | Holds |
| Hub paused, cold | 541 queries on it, none failed; 60.0 s; bytes +22.6% | **Misses** the bytes |
| Hub paused, warm | 522 queries on it, none failed; 28.4 s; bytes -38% | Holds |
| Hub wiped, cold | 461 queries on it, none failed; 45.6 s; bytes -6.8% | Holds |
| Hub wiped, warm | 448 queries on it, none failed; 40.5 s; bytes +21.2% | **Misses** the bytes |
| Every hub wiped, 20 s apart | All 575 answers still readable | Holds |
| Leader killed | Acknowledgement after 1.47 s, answer after 3.65 s; none of 575 answers lost or changed | **Misses** 3 s for the answer |
| Leader paused, cold | Acknowledgement after 1.53 s, answer after 9.04 s; none of 875 lost or changed | **Misses** 3 s for the answer |
| Coordinator with an empty, and an old disk | It denied no query, and returned all 575 answers. The burst had ended when the leader was killed. | Holds |
| Every node killed | 309 unfinished queries, and 13 commits before the kill; all 575 answered | Holds |
| Site with an empty, and an old disk | `/health` gave the recovery steps; all 1,240 queries answered | Holds |
| Site offline for 120 s | 22 of 22 covered probes stale and naming it, and 22 of 22 others fresh; 491 of the burst's 500 answered; 161 of 1,726 queries failed at their timeout and named it; the probe caught up with 144 bytes | Holds |
| The same with its hub killed | 23 of 23, 23 of 23, and 494 of 500; 42 failed at their timeout | Holds |
| Site 0 offline | 7 of 7 joins stale and naming it, and 7 of 7 others fresh; none of 1,726 failed. The cut came late, so it lasted about 85 s. | Holds |
| 1 Mbit/s with 2% loss | 1.24 MB of bulk took 26.2 s; snapshots at most 9.1 s old; probes waited 2.75 s longer with that site, and 2.98 s without it | **Misses** 2 s |
| Clocks skewed, and jumping | Versions up to 420 s off; no query failed; no fresh answer omitted a commit older than 49.4 s; all 1,759 answers equal the oracle's | Holds since the fix above |

The runner first reported the offline site as a miss, because one error was 57014 instead of 08006. That query was running again after the site's return, and its message named the site. The check now accepts 57014 only after the return.

### Review of two changed tests

- **The offline check.** The test was wrong: a timeout can end between the site's return and the end of its catch-up, and 08006 would then call a connected site unreachable. The replacement matched the site's id more exactly, but accepted 57014 at any later time, so a query that hung after the return would have passed. It now accepts 57014 only for a query submitted before the link was restored, and only until new answers must be fresh again, 24 s after the scheduled return. The table's runs predate this limit, and were not repeated.
- **`ReferenceStoreTest.aStalledSourceLeavesTheCopyReadableAndCatchesUp`.** The test was outdated: since 5beb058, requests to an unresponsive site fail until its next reply, so a read just after the stall raced with that reply. But the added wait allowed 60 s, where the original allowed the store's update timeout of 5 s. That would have hidden a hub that recovers only by reconnecting. The wait now has a timeout of 5 s, and the assertions are unchanged.

## A second run, on a less busy machine

`python3 bench/faults coordinator slow-link hub` on 12 cores, at a load average of 28 to 90, once, before the last two Raft changes. No query failed.

| Case | Figures | Verdict |
| --- | --- | --- |
| Leader killed / paused | First answer after 2.06 / 6.04 s | Holds / misses |
| Coordinator with an empty / old disk | No answer changed | Holds |
| Slow link | No extra wait | Holds |
| Hub killed, cold / warm | +0.8 / -0.3 s; bytes +16.6% / -41% | Cold misses the bytes |
| Hub paused, cold / warm | +0.4 / +2.4 s; bytes +26.7% / -27% | Cold misses the bytes |
| Hub wiped, cold / warm | -2.2 / -1.4 s; bytes +8.6% / -37% | Holds |

## Open at the time

[failover.md](failover.md) continues from here.

- A site probably keeps sending small replies to a paused hub until that connection closes, and then sends them to the standby too. That would explain the 22.6%, but was not verified.
- The warm runs' bytes range from -58% to +21% of the run without a fault, so one run cannot show a 10% limit.
- After an election, a new query waits behind the burst that the new leader compiles and runs again.
- Not run: an outage of hours. promise-check.md covers partitions and loss of power.

## Runs with the current hub store

Every scenario ran, on reserved cores of a machine at a load average of 40 to 200. `faults` had
`--sample 0.1`. "C1" means `CARPOOL_JAVA_OPTIONS=-XX:TieredStopAtLevel=1`.

| Commit | Command | Cores |
| --- | --- | --- |
| b5f73f31 | `faults hub slow-node`; `soak.py` | 10; 4 |
| 1f64678b | `faults hub coordinator slow-node`; `faults long-outage head-office slow-link`; `soak.py --seed 2` | 10; 5; 4 |
| 4c6faf97, before its rebase | `faults hub` | 10 |
| b5f73f31, and 4c6faf97 and a9b8e0cf before their rebases | `excess_load.py --cpus 0-3 --coordinator-cpus 4-7 --warm-up-seconds 90 --seconds 120`, the last without raw rows | 8, and 2 for the client |
| a9b8e0cf, C1 | `faults long-outage offline clock disk columns aggregates membership`, `disk_faults.py`, `site_addition.py` | 4 or 5 |
| a9b8e0cf | `faults hub`; `query_limits.py` | 10; 4 |

### A null that the code cannot produce

Some new connections closed with a NullPointerException in zstd-jni, on a buffer that the same method had just used.
The first guess was a released Netty buffer. But 7 lines reproduce it: compress `ByteBuf.nioBuffer()` in a loop until C2
has compiled it, and then use a new context, whose first call takes a branch that the compiled code lacks. On JDK 25.0.3 that failed in 5
of 5 runs, and in 0 of 5 with `-XX:-ReduceAllocationMerges`. Keeping the buffer in a field would cure only this call, so the
launcher sets the option. Its cost in speed was not measured.

### A failed hub

| Finding | How we knew | Change |
| --- | --- | --- |
| A replaced hub kept its windows, and so its transfers. | A ledger had the same 12 kB three times: to the hub, to its standby, and to the hub after the partition healed. | Heartbeats close those windows once the other hubs have the reassignment. |
| A hub requested all due columns at once, and they waited undecoded behind the burst. | 260 kB reached a hub just before it was wiped, and were sent again. | Two background transfers for each site. Decoding first was rejected: 32 sites would take all of a hub's workers. |
| A lease knew only the fragments of its hub's own sites, so at a taken-over site each fragment requested its own dates. | A warm burst took 203 and 260 transfers from a moved site, against 60 without a fault. | A lease knows all fragments. The next run took 84 to 122. |

| Run | Cold: extra wait, s | Cold: extra kB | Warm: extra wait, s | Warm: extra kB |
| --- | --- | --- | --- | --- |
| Before; control 46.7 and 13.4 s | 7.5, -9.8, -12.7, -9.2 | 167, 66, 149, 49 | 2.9, -1.4, 0.4, 0.5 | 48, 22, 52, 353 |
| The first two changes; 32.3 and 9.2 s | 1.3, 6.6, 6.4, 7.1 | 82, 112, 29, 215 | 2.0, 4.0, 4.0, 3.2 | 55, 31, 17, 82 |
| All three; 35.6 and 11.6 s | -4.7, 4.2, 5.4, 4.6 | 138, 17, 89, 124 | -0.8, 0.3, 2.2, 4.6 | 48, 76, 43, 43 |
| a9b8e0cf, with other changes; 41.5 and 16.6 s | 8.4, 5.1, 4.2, 9.3 | 53, 22, 113, -85 | 2.4, 0.5, 0.7, -0.5 | 9, 17, 19, 32 |

Each cell lists killed, paused, cut off and wiped. The cold totals do not show a gain beyond the noise. The ledgers do show that each
cause was real. In a cold burst, C2 took 35% of a coordinator's and of a hub's samples, and SQL compilation 21% of a coordinator's.

### Overload

| Version | First refusal | Goodput against the peak before | Other user's median and p99, s |
| --- | --- | --- | --- |
| Before | 61 to 76 s | 397 of 338 | 0.27, 0.89 |
| The detector starts at the target backlog; followers stop compiling in an overload | 75 to 91 s | 347 of 403 | 0.25, 0.93 |
| Queued submissions count as growth | 15 to 30 s | 348 of 472 | 0.27, 1.31 |

The first change rested on a wrong guess, that the detector only started late. In fact the leader's admissions waited in the compiler's queue
behind the user's backlog. The client then had 3,000 submissions pending, and the backlog stayed at 20 s without growing.
The three peaks differ by 40%, so these runs do not show whether earlier refusals cost goodput.

The other user's wait did not improve. Its two Raft commits take 60 to 90 ms each, against 10, on saturated coordinators. A second
client process measured the same. These options were tried in one cluster, in turns of 15 s, and none was kept:

| Option, all with `MaxGCPauseMillis=25` | Median, ms | p99, ms |
| --- | --- | --- |
| That alone; the longest pauses stayed at 110 to 240 ms | 300, 306, 435 | 858, 907, 995 |
| The burst's compilations and hub tasks as `SCHED_BATCH` with a slice of 20 ms | 444, 354 | 2,448, 1,029 |
| The same as `SCHED_IDLE` | 129, 153 | 1,004, 1,019 |

`SCHED_IDLE` halves the median, but any other busy process would starve a burst. Even it is far from twice the normal p99.
Sending compiled queries through the log was not built: compilation is half of the coordinators' samples, and two thirds of it are repeats.

### Soak

Both soaks passed the history check. In the first, a hub's heap after a full collection grew from 62 to 104 to 179 MB. Class
histograms showed summaries and decoded blocks, which stay for 2 hours in a pool of several GiB. The soak now scales that pool
too, and the heap stayed under 100 MB. Starting the second soak on the first one's cores was a mistake: for four minutes both had
waits of up to 252 s and stale answers, and the second had 17 terms.

### Changed tests

- **The hub scenario's bytes.** First copies had left the difference but stayed in its base, so a warm burst could pass with 150% more. A
  second model's review found that too. They now leave both, and every warm case misses.
- **A store's catch-up.** The check counted only what the ledger charged to the probes: 167% in one run, and 0 bytes in the next. It now
  counts all transfers, and forbids a repeated column. Its base grew from one aggregate to all transfers before the cut, since the log
  serves all of them. That review noted that the allowance in bytes is larger. The new check missed, with 53%. It cannot separate the
  first transfers of waiting queries from the log. In the earlier run's ledger, the one large transfer after the return was 82 kB, or about 21%.
- **A slow hub.** The first run missed, with +45% and +27%, while each burst was faster than the one before. A second control now precedes the
  faults. It also warms the JVMs, so the later pass cannot be credited to the closing of replaced windows alone.

## Figures up to commit 9749675 that later runs replaced

All 12 nodes share 10 cores, so a burst is limited by CPU time, of which JIT compilation takes about a third when cold.

| Fault | Cold: longest wait | Cold: site bytes | Warm: longest wait | Warm: site bytes |
| --- | --- | --- | --- | --- |
| None | 41.5 s | 1,093 kB | 16.6 s | 48 kB |
| Killed | **+8.4 s** | +4.9% | +2.4 s | **+9 kB** |
| Paused | **+5.1 s** | +2.0% | +0.5 s | **+17 kB** |
| Cut off | +4.2 s | **+10.3%** | +0.7 s | **+19 kB** |
| Wiped | **+9.3 s** | -7.8% | -0.5 s | **+32 kB** |

No query failed. Bold figures miss the limit of 5 s or 10%. With the first background copies, the bytes differ by -10% to +49% cold, and by -92% to -59% warm.

| Case | Figures | Verdict |
| --- | --- | --- |
| Leader killed, paused, partitioned in any direction, or cut off from the hubs | First answer after 1.1 to 2.1 s; longest gap 1.3 to 2.3 s | Holds |
| A coordinator or a store with an empty or old disk; every node killed; the hubs wiped in turn | No query failed, and no answer changed. | Hold |
| A store offline, also with its hub killed | Every covered probe stale and naming it; 987 or more of the burst's 1,000 answered | Holds |
| Site 0 offline, for minutes or a scaled 4 hours | Every join stale and naming it; 6.0 kB to catch up on 1,374 changed rows | Holds |
| A store offline for a scaled 4 hours | Every covered probe stale and naming it; no column sent again. It then sent 132 kB, or 53% of what it had sent before. That includes the first transfers of the queries that waited for it. | **Misses** 25% |
| All hubs or all nodes restarted | At most 0.2% of a cold start's bytes more than without a restart | Holds |
| The same with a store or site 0 offline | Every covered probe stale and naming the site | Holds |
| A store restarts, with retained columns | Down for 14 s; snapshots at most 13 s old | Holds |
| Clocks skewed, and jumping | Versions up to 420 s off; no fresh answer omitted a commit older than 28 s | Holds |
| A hub, a coordinator or a site added and removed | No query failed. | Holds |
| A hub throttled, or behind 1 Mbit/s | Median wait 2.35 and 2.58 s, against 2.75 s before and 2.79 s after; peak memory +4 MiB. The remaining hubs could use its cores. | Hold |
| A slow fsync at a site, a hub or the leader | Longest wait 7.3 s | Holds |
| A link at 1 Mbit/s with 2% loss | No extra wait; snapshots at most 6.7 s old | Holds |
| A full disk on each role (`disk_faults.py`) | Explicit errors; recovery within 3.0 s; all 365 answers exact | Holds |
| Two clients stop reading (`query_limits.py`) | The other 299 queries took 1.78 s, against 1.93 s. | Holds |
| One of 300 queries fails; a consumer is cancelled or times out | The others succeeded. | Holds |
| SQL, a transaction or a result past its limit | Refused within 0.9 s, or 4.4 s for a generated result. A window function over 20 million rows exceeds no limit, but [takes over a minute](../journal/bugs/large_window_function_times_out.md). | **Misses** its timeout of 60 s |

## Runs at commit 0148ddd9

Each figure is from one run with the launcher's default JVM options, on a 32-core AMD EPYC machine. The fault scenarios had `--sample 0.1`. Every case passed the history check.

At commit 0148ddd9, `hub` had the whole machine, and each other scenario had 20 cores of its own.

| Scenario | Figures | Verdict |
| --- | --- | --- |
| `hub`: cold burst | No query failed. Site bytes changed by -3% to +24%, or by +13% to +21% without first copies. The longest wait grew by at most 4.1 s. | **Misses** 10% in all four cases |
| `hub`: warm burst | No query failed. Site bytes grew from 78 kB by 16% to 434%, or changed by -34% to +73% without first copies. The longest wait grew by 8.4 s for the cut, and otherwise by at most 2.8 s. | **Misses** 10% in all four cases, and 5 s in one |
| `long-outage` | The store's catch-up was 35% of its first copy. | **Misses** 25% |
| `coordinator` | First answer after 1.1 to 2.1 s; longest gap 2.3 s | Holds |
| `slow-link` | No extra wait | Holds |
| `slow-node`: a slow fsync | Longest wait 4.8 s | Holds |
| `slow-node`: a throttled hub | Median wait 2.01 s, against 1.89 s | Holds |
| `slow-node`: a hub behind 1 Mbit/s | Median wait 2.33 s. That commit did not [probe idle links](bugs/congested_hub_delays_burst.md), which only a simulation has tested. | **Misses** 10% |

A hub's failure misses its limits for these reasons:

- **Cold bytes.** The standby repeats the transfers that the failed hub had not decoded and passed on. Windows also depend on timing: a site whose hub did not fail sent 30% more for queries in one run than without a fault.
- **Warm bytes.** A failover costs some tens of kilobytes for handshakes, definitions and repeated transfers, which exceeds a tenth of a warm burst on this data.
- **Waits.** A silent hub takes 2 s to detect, and its undelivered parts are computed again. A restarted hub's JVM takes CPU time from the other nodes.

At commit 36f4e227, these shared 12 cores with other work.

| Scenario | Figures | Verdict |
| --- | --- | --- |
| `offline`, `head-office` | Every covered probe stale, and the others fresh; 930 or more of the burst's 1,000 answered | Hold |
| `columns`, `aggregates` | A store's restart took 13 s, and snapshots were at most 21 s old. | Hold |
| `disk`, `membership` | No query failed. | Hold |
| `clock` | Versions up to 420 s off; no fresh answer omitted a commit older than 16 s | Holds |

### Overload

These ran at commit 0148ddd9, with 4 cores for the nodes. `excess_load.py` had 4 more for its three coordinators, and `--warm-up-seconds 90 --seconds 120`.

| Case | Figures | Verdict |
| --- | --- | --- |
| `excess_load.py`: one user offers 10 times the capacity, of which the client could send 80% | Refusals began within 30 s. The other user was never refused. | Holds |
| Goodput meanwhile | 337 a second, against a peak of 335 before and 402 afterwards | Holds |
| The other user's wait meanwhile | Median 0.26 s and p99 1.04 s, against 0.04 and 0.07 s | **Misses** twice the normal p99 |
| One user asks for raw rows 20 times a second | 1,274 refusals and 1,126 answers; the largest hub peaked at 4.2 GiB resident | Holds |
| The other user's wait meanwhile | Median 0.05 s and p99 0.4 s | **Misses** twice the normal p99 |
| `disk_faults.py` | Explicit errors; recovery from a full disk within 2.6 s; all 365 answers exact | Holds |
| `query_limits.py`: two clients stop reading | The other 299 queries took 1.5 s, against 1.8 s. | Holds |
| `query_limits.py`: one of 300 queries fails; a consumer is cancelled or times out | The others succeeded. | Holds |
| `query_limits.py`: SQL, a transaction or a result past its limit | Refused within 0.9 s, or 1.8 s for a generated result. A window function over 20 million rows exceeds no limit, but [takes over a minute](bugs/large_window_function_times_out.md). | **Misses** its timeout of 60 s |

In an overload, the other user waits for CPU time on every node, and for garbage collections.

The corrupted spool, retained and result files of `disk_faults.py` caused no error and no wrong answer, but it does not prove that they were read. Only the unit tests show that their corruption is detected.

### Soak

`soak.py` ran for an hour at commit eef52267, on 8 shared cores, with 43 kills, 33 pauses and 51,897 commits. It shortens the retention periods, and has the default pool. All 11,773 queries were answered, and the oracle agreed with all 1,187 that it checked. The cold burst took 31 s, and later bursts at most 6 s.

The table has each role's node that was never killed. A file size is the largest in its ten minutes.

| Ten minutes ending at minute | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| Raft log, MiB | 6.5 | 6.5 | 8.5 | 6.3 | 6.1 | 6.2 |
| A site's rows of old versions | 1,546 | 1,556 | 1,549 | 1,577 | 1,545 | 1,555 |
| A site's ledger, KiB | 44 | 64 | 68 | 36 | 60 | 72 |
| A hub's results, MiB | 0.6 | 1.2 | 1.5 | 1.8 | 1.5 | 1.2 |
| A hub's retained files, MiB | 5.3 | 4.0 | 4.4 | 4.8 | 5.2 | 5.6 |
| A hub's heap after a full collection, MB | 78 | 92 | 109 | 120 | 171 | 173 |
| A coordinator's | 41 | 49 | 49 | 55 | 57 | 58 |
| A site's | 20 | 17 | 19 | 22 | 21 | 23 |

Threads and open files stayed level. Retained files grow with the sources, up to `retention.budget_mib`. The hour fills neither a hub's pool of 8 GiB nor a coordinator's compiler cache and window history, so their heaps had not levelled off. A hub with a small heap [did level off](bugs/hub_heap_grows_in_soak.md).

## A warm cluster at its peak

4 stores and a warehouse, on four cores of a machine with a load average of 60 to 220. Each figure is one run. The second run has the
longer timeouts of starved nodes, and on these cores every node is starved: a silent hub took about 4 s to detect, and a zone's leader 4 s to replace.

| p99, s | First run | Second run, at 2bef7f13 |
| --- | --- | --- |
| No fault | 3.2 | 2.5 |
| Hub killed, paused, cut off | 2.1, 4.4, 4.7 | 3.1, 6.2, 6.9 |
| Zone killed, cut off | 4.6, 9.8 | 4.3, 9.5 |

A run in between gave 4.0 and 9.1 for the zone.

- **The 743 kB after a warm kill did not recur.** That scenario's second burst comes before the columns have arrived, so they were probably first copies. With converged hubs, a kill and restart cost 55 kB against 11, of which transfers were 2.2 against 1.4. The rest is control traffic, which includes the restarted hub's handshakes.
- **A coordinator that was cut off held submissions for 8 s**, so 105 of 600 were acknowledged at 11.5 s. It now answers 503 a second after it has lost its leader and its connections. Failing read barriers as well was built and undone: PostgreSQL clients do not retry a Describe, and would lose a wait that bridges a peer's restart. The longer timeouts hid most of the gain here.
- **Standbys are warm.** A takeover scanned 1.18 times the rows of the burst before it, and 2.31 times in a build without `AggregateMirror`.
- **A store and a hub that were a day ahead** for 25 s made no answer stale, and no version was more than 420 s off.
