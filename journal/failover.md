# Failover at peak load

## Problem

After a leader was paused, the first answer took 6.0 s, and 5.8 s after it lost the hubs. A hub that was killed or paused
in a cold burst cost 17% and 27% more site bytes. A slow hub delayed every chain-wide query, and a site that was rolled
back with its marker was only partly detected. [fault-scenarios.md](../docs/fault-scenarios.md#results) has the current figures.

Unless a figure says otherwise, it is one run of `bench/faults` on 8 cores that other work also used, at a load average
of 40 to 250. A cold burst takes 30 to 60 s there without any fault, so waits show where time goes, but not how much
separate machines would need.

## The leader

| Where the time went | How we knew | Change | Gain |
| --- | --- | --- | --- |
| Ratis sleeps for a whole election timeout between two checks of it, so 600 ms becomes up to 1.8 s. | `FollowerState`; first acknowledgements after 1.3 to 1.9 s | `ElectionTimer` polls the peers after 900 ms of silence, and then forces the election. | 1.1 to 1.6 s in three partitions, from 1.3 to 1.9 s |
| The new leader gathered its recovered queries for 1 s more, because the burst was still arriving. | Its first window closed 1,242 ms after the election. | The first window closes after 150 ms. | Not measured alone |
| It compiled the backlog behind the admission queue. | From the code | Followers compile the active queries on one thread, and a cache hit skips the pool. | Not measured alone. It triples the compilations of a burst that outlasts them. |
| `SELECT 1` waited for the filters and the plan of the 640 queries in its window. | Planning took 740 ms. | A query without fragments skips both. | The answer follows the acknowledgement by 0.1 to 0.8 s, from 0.7 to 3.6 s (warm cases, with the row above). |
| Hubs cancelled the old term's transfers. | From the code | They run on for 5 s. | Not measured |
| A leader without hubs waited 2.5 s for the transport, checked for 1 s, and then left it to an election. | [promise-check.md](promise-check.md) | It probes the hubs every 100 ms, and transfers the leadership. | The longest gap between answers was 0.9 s. The transfer took 56 ms. |

The shortcut for `SELECT 1` makes it a weak probe, so the scenario also limits the longest gap between the workload's
own answers to 3 s.

Halving Ratis's timeouts was not tried: the same setting makes a leader step down after a 450 ms delay. With the timer,
an election needs a majority that has counted 900 ms of its own running time. The cost is that a leader's pause of 0.9
to 1.8 s, which Ratis sometimes overlooked, now always causes one. No run logged an election without a fault.

The paused leader is the scenario's first case, in a cluster whose 12 JVMs are all cold and share 8 cores. At a load
average of 200, the election itself took 7.5 s and three more terms, because the new leader's heartbeats were starved.

## A failed hub

The sites' ledgers, by version and destination, showed these sources of extra bytes:

| Source | Figure | Change |
| --- | --- | --- |
| A paused hub's kernel accepts packets, so a site sent it every outstanding reply, and then the standby. | 41 kB in 365 transfers, of 845 kB | The hub acknowledges one packet in 2 KiB, and the site holds its scan results while that is overdue. |
| The standby lagged by up to 250 ms. | Not separated | It polls every 20 ms while offers arrive. A listing skips the aggregates without new offers. |
| Diffs reached the standby only every 30 s, so it asked the site for them again. | 29 diffs to the primary, then 35 to the standby | A diff is offered at once. No gain was shown: a later run still sent 21 transfers to the primary and 38 to the standby, against 23 without a fault. |
| A returning hub fetched what was in flight to its standby. | From the code | It gets no work until the burst ends. |
| The standby repeats the outstanding requests, with their definitions. | 17 kB of 845 kB | None |
| Each new connection costs a TLS handshake and the statistics. | About 4 kB for each site | None |
| A replanned query earns the planner credit a second time. | Twice, a warm burst spent about 100 kB on a few large transfers, where the control spent 40 kB in all. A purchase is the likely cause, but was not confirmed. | None |

The last three are fixed costs or investments, but the scenario's data is so small that they exceed 10% of a warm burst,
which takes 12 to 40 kB. Cold bursts have the opposite problem: three controls on equal machines took 690, 713 and
817 kB, because windows and covers depend on timing. On those machines, with bursts of 1,000 and before the planner was
rewritten, 6 of 11 cold cases held (waits -5.3 to +6.6 s, bytes -12% to +35%), and 2 of 11 warm ones.

**Mirroring each segment of a download to the standby was not built.** The guess was that partial downloads cause the
extra bytes. The ledgers show none: every transfer of the scenario fits in its reply. A spooled transfer is pulled, so a
failed hub loses at most what it has pulled of its unfinished ones.

## A slow hub

| Option | Verdict |
| --- | --- |
| Hedge each fragment at the standby | Not built. Both hubs would fetch the cover, which doubles the site bytes, and the merge hub can be the slow one. |
| Treat the hub as failed, from its heartbeats | Chosen. It reuses the failover, and the standby already holds the cells. |

- The first detector needed two completed heartbeats, which took 4 s on a link of 1 Mbit/s. It now judges the second
  while that is outstanding.
- It once excluded a healthy hub that had taken over a failed one's sites: heartbeats queued behind its own work. The hub
  now reports that time, and it does not count. So a hub that is only short of CPU stays in use.
- Every new version still waited for site 0's first hub. The other hubs now try it last if it does not answer a ping.

A link that only the burst itself congests cannot be detected before the burst, so those queries are planned twice.

## Rolled-back disks

| Gap | Response |
| --- | --- |
| Only the hub that read a site knew its latest commit. | The standby copies the marks every second, and a handshake carries those of all the site's hubs. |
| No hub learned of commits while no query ran. | The primary asks every 20 s. At the 117 bytes of an empty advance, that is 21 kB an hour. |
| A new commit and a second restart hid the loss, and so did a process that was rolled back with its machine. | `CommitGaps` |
| The site accepted writes before its first handshake. | It waits for up to 5 s. It cannot wait longer, since tills must sell while the link is down. |
| It forgot the versions that it had closed. | The handshake advances its clock. |
| A coordinator that was rolled back with its marker voted after 2 s. | Hubs keep the leader's commit index, and the node votes only for a log that reaches it. |

Commits that no other node has seen cannot be missed by any. Closing that gap needs a synchronous write across the link.

## The staleness rule

The independent check had narrowed its rule to the sites that a query reads, and guarantees.md with it. The repository's
`HistoryChecker` never changed, and still checks commits at any site, as benchmarks.md says.

The narrow rule is right for `staleness_ms`: queries that do not need an offline store must stay fresh, and that store's
commits are unknown. But the requirements also limit the snapshot itself to 60 s behind the sources, and a store whose clock
was 180 s ahead stayed outside the snapshots of other queries until one read it. The commits that hubs now poll also
raise the next version, which bounds that to about 30 s for a connected site. The checker keeps the stricter rule.

## Changed tests

- **Site 0's catch-up.** The new `long-outage` scenario first limited it to 25% of the first copy, and measured 33%:
  728 rows of small tables had changed. Counting the copies instead was too weak, as a second model's review showed, so the
  scenario also bounds the bytes for each changed row. In that first run, 258 queries also timed out after 30 s in a
  burst that was still progressing; in the second, none did.
- **A store's catch-up.** The ledger charges the shared change log to whichever query asks first, so the probes' bytes
  (188 of 85,125) show only that their aggregate was not fetched again. In the 30 s after its return, the store's link
  carried 143 kB in all, new covers included.
- **The hub scenario's burst** is 2,000 queries instead of 1,000, since a burst once drained before any hub held 300.

## Lost hubs, zones and stores

No query failed because of a lost hub or zone, every result stayed readable, and no column crossed a link again. The sites' transfers grew by at most 5 kB, and all their bytes by up to 70 kB.
A standby that took over scanned 1.18 times the rows of a normal burst. A silent hub stalled the burst for over 3 s until its detection, and the rest then took 1 s.
The recurring queries refresh every 10 s. A rarer one on aggregates waits 5 s for a store that has just become silent. Builds shared the cores during the run on aggregates and raised its normal p99,
and one of its 60 panels was up to **246 s** old, against 180. At a load average of up to 250, a run on columns had a p99 of 8.3 s with `exclude`.
