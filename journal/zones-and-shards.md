# Zones and shards

## Problem

Placement knew no failure domain. Each site listed every hub, and the standbys of one hub's sites were spread over the next four.

- Every way to lose three of six hubs left 1 to 4 of 15 sites without a copy, and about a quarter of the results without one.
- The topology of 3,000 sites and 100 hubs had 2.9 MB of JSON, and a log command has at most 3 MiB.
- No set of sites had the same two hubs for long, so a hub could keep no aggregate over several sites at both replicas.

The last commit with hub lists is 821c26de.

## Decision

The topology lists shards of about 32 sites, with a primary and a standby in different zones. The further order of hubs is computed. That topology has 0.33 MB.
[Cluster state](../docs/internals/cluster-state.md) has the rules.

| Question | Options | Choice |
| --- | --- | --- |
| Who plans shards | The CLI, as for hub lists; the cluster | The cluster. A program that edits `/v1/membership` then needs no knowledge of shards. |
| Lost replicas | Replace them in the query log; temporary replicas in heartbeats | Temporary ones. A membership change fences every running query's outcome, and sends the hub list and a signed change to every site. Permanent replacements would also need a second mechanism that moves shards back when a zone returns. |
| An added hub | Move whole shards; split the largest; take single sites | Single sites. With one shard for each hub, moving gains nothing, and a split of 16 and 16 into 16, 8 and 8 leaves the maximum. The donors' sums over their shards must be built again, and the new shard may span regions. |
| Upgrade | Regroup while decoding; decode exactly, and let the leader regroup | The second. A site ignores a topology of the version that it has, so it would have kept its old standby for ever. |

## Measurements

Real processes on 4 shared cores, 5 stores and a warehouse, 4 hubs, `retention.materialization=always`, bursts of 250 distinct queries. One store is offline. The leader and two hubs fail 0.1 s into the fourth burst. The cold burst sent 187 kB. One run each.

| | Failed | Longest wait | Link bytes in that burst | Of 1,250 results, run again | Unreadable |
| --- | --- | --- | --- | --- | --- |
| No zones, killed | 0 | 6.8 s | 26 kB | 158 | 0 |
| Two zones, paused | 0 | 4.1 s | 0.4 kB | 0 | 0 |

An upgrade from 77df4f52 had 3 hubs and 8 sites of 18 kB each. Three sites were offline with old lists, and got another standby. Through the upgrade, a killed primary, their return, an added hub and a removed one, no site sent more than 0.5 kB, and every answer was right.

## Costs

- A failed hub's sites move to one hub, whose load doubles. Before, four hubs got a quarter each. A removed hub leaves that imbalance until a hub is added.
- After the loss of one of two zones, a hub holds twice the data.
- Each hub runs two idle virtual threads for each other hub.

## What nearly went wrong

Before, an added hub's standby was always the old primary. Now any hub may be the former holder, which broke three silent assumptions:

- High-water marks were requested from a site's first four hubs only. A new replica now asks every hub once.
- The leader read a site at the first connected hub, which could be a standby that was still copying. Hubs now report filled sites.
- A former holder could evict the only copy of an offline site, and later preferred its surplus data to its own standby copies. It now keeps such data for 10 minutes, and then evicts it first.

## Open

- A replica that has skipped segments for lack of space counts as filled.
- A hub that answers the leader, but is cut off from other hubs or has a stalled disk, gets no replacement.
- Only temporary replicas copy at a limited rate. A topology change copies at the backbone's.
- A local cluster's sites have no region, so its shards are ranges of ids.

## The order of preference

| Choice | Rule |
| --- | --- |
| Primary | The hubs of a site's region, or else all hubs, get equal runs of sites by region and id. |
| Shard | A hub's sites of one region, in groups of about 32 and at most 48. Small regions share one. Site 0 is alone in shard 0. |
| Standby | A hub in another zone, then in the primary's region, then with the fewest standby sites. |
| Order of preference | The replicas, then the other hubs with alternating zones. |
