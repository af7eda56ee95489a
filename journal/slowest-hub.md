# The slowest hub

## Problem

A chain-wide query waits for the slowest of 20 hubs, and the loss of a zone had a p99 of 37 s against 10 ([whole-chain.md](whole-chain.md)). That run's logs and metrics show:

| Cause | Evidence |
| --- | --- |
| Unequal shards | The largest shard sent 1.21 times the mean bytes of columns. The one with 32 warehouses sent 0.2 times, and its hub was nearly idle. |
| Unequal machines | Hubs took 76 to 216 CPU-s for the minute of the fourth burst, at 1.1 to 3.4 billion scanned rows. One lost 47 to 61 CPU-s to its host in each 20 s of a burst. |
| Exclusions | All five came under load, and three while the host took about half of the hub's CPU time. One moved a shard to its cold standby in the second burst. |

The zone's loss, in seconds after the pause:

| Time | What happened |
| --- | --- |
| 1.0, 1.7 | The election began, and the new leader had all remaining hubs. |
| 2.5 | The first answers came. By 9.5 s, 79% were complete. |
| To 25 and beyond | Nine of the ten hubs used nearly all their cores. They scanned 5.5 to 10.6 billion rows of segments in that minute, where two shards had taken about 3.6 a minute before. |

So detection, election and replanning took 2.5 s, and the rest was hub CPU time. A third of the burst ran at the paused store's version, 41 s old, and the run does not show what that added.
The roofline is 2.5 s plus twice the normal p99, which was 12.5 s there. Only cheaper bursts bring that under 10.

## Options

| Option | Verdict |
| --- | --- |
| Balance the shards by rows | Built. Sizes are known before the first query, and change slowly. |
| Balance them by measured CPU time | Not built. Each move discards both shards' aggregates and results, and a host's share varied by a factor of 15 between bursts. |
| Split each shard's fragments between its replicas | Not built. Every hub would decode and cache two shards' columns in every burst. |
| The leader replaces a late hub within a window | Not built. It is a switch and not a race, so a wrong guess doubles the standby's load, and a cold window's site bytes. |
| The primary hedges its waiting reads at the standby | Built. The part keeps its sender and its sites, so the exchange and its check of coverage are unchanged. It does not help with a slow link or a pause. |
| Send kept results to the standby | Not built. It needs a format for revisions. Repeating the read needs only the hedge's call, but costs the standby one scan. |

## Measurements

Two hubs had one pinned core each, and 4 typical stores, of which the second hub read 1.7 times the rows. Busy loops slowed a hub. The machine was loaded, and each figure is one burst.
The answers of these runs were **not checked**: the oracle was stopped after 40 CPU-minutes. `HedgedReadTest` compares hedged reads with a recomputation.

| Change | Without | With | Roofline |
| --- | --- | --- | --- |
| Hedging: p99 of 120 scans, the larger hub at half speed, s | 17, 31, 31 | 14, 15, 22 | 0.53 of the time without, if both cores share the rows |
| Hedging: p99 of 500 new panels, the smaller hub at half the other's speed, s | 5.3, 5.7, 7.9 | 5.1, 5.8, 6.2 | |
| The same for recurring panels | 4.6, 5.5 | **6.8, 8.8** | |
| Evaluating each primary's sites apart: kept results read in a takeover | 4 | 57 | About 170, as two hubs read |
| Mirrored results: those reads; the rows scanned, millions | 57; 482 | 152; 294 | 330 to 410 million, which two hubs had scanned in the burst before |
| Balancing, on 600 log-normal stores and 40 warehouses: the largest primary against the mean | Over 1.2 | Under 1.05 | 1 |

- **Hedging can lose.** The panels' scans were under a third of the slow hub's CPU time, and the standby scanned about twice the rows that it saved, since it had no kept results.
  Those runs hedged after 200 ms, without mirrored results. The wait is now 500 ms, which was not measured.
- **A wrong guess:** a takeover seemed to cost only the standby's cold caches. It also lost the hub's *own* kept results, whose key has the sites of the read: the next window read both shards as one.
- Mirroring was measured with a threshold of 2 ms instead of 20, since these shards are a sixteenth of the real size. The takeover's CPU time fell only from 5.9 to 5.5 s, and its p99 **rose** from 4.6 to 6.2 s while a build shared the cores.
- On a running cluster of 4 hubs, a rebalancing with a lowered threshold changed all four shards under load. No column crossed a site link again, and the oracle agreed with 141 answers.

## Costs

- A hedge uses idle workers, and the standby's column cache. A hub has at most half as many calls outstanding as it has workers.
- Mirroring cost each hub about 6 CPU-s once, as much as one burst, and then an incremental read every 10 minutes. Its results take at most 1 MB for each CPU-second that they save.
- A rebalancing is a change of the membership, and the changed shards build their aggregates again.

## Open

- A hub whose shards have different standbys hedges only the reads within one standby's sites.
- Reads that need aggregates from a site are neither hedged nor divided by primary.
- A paused or cut-off hub still costs a p99 of 6.2 and 7.1 s on four shared cores. The fault came 2 s into the burst, detection took over 3 s, and the rest 1 s.
  The paused hub sends no hedge, and it also merges its share of the queries.
- None of this has run at 640 sites.

## The rules at the standby

| Mechanism | Rule |
| --- | --- |
| Hedged reads | A read that has waited 500 ms for a worker also goes to the standby, the largest first. That hub accepts it only with an idle worker, and the same incarnations at that version. The first result counts, and the primary delivers it as its own part. |
| Mirrored results | Between bursts, the standby repeats each read that was expensive at first, was cheap when it recurred, and has a small result. It then keeps that result too. |
| After a failover | A hub evaluates each primary's sites apart, so its kept results still match. |
