# The hub's aggregate store

Superseded by [hub-store.md](hub-store.md).

## Problem

A hub must serve concurrent reads at several versions over retained cells, never mix versions, and spend neither link bytes nor CPU on what has not changed.

## Versions

| Option | Outcome |
| --- | --- |
| Update cells in place | Not built: one version at a time, and no backward reads while a site is offline. |
| Union the raw change log into every fragment | Not built: every fragment would plan the log's joins again, and diffs would need a second read path. |
| Immutable segments; the log is folded into a patch once per definition and version | Chosen. Logs, diffs and standby copies all produce segments, and segment ids make cache keys that never go stale. |

## Standby

Forwarding each transfer as it arrives needs a second mechanism to refill a wiped hub. Pulling missing segments from the peer does both, and the standby skips the slow decoder. The cost is that a transfer that arrived in the last moments before a crash is fetched again.

On a local cluster (8 stores of 10 million lines, 2 hubs, 25 queries, one run), counting both directions on all site links:

| Step | Bytes | Wait for all 25 |
| --- | --- | --- |
| Cold | 3,494,171 | 7.1 s |
| After a commit at every store: first (diffs), then steady (log) | 9,139, then 2,875 | 0.6 s, 0.4 s |
| After a hub was killed and every store committed | 7,763 | 0.6 s |
| After it came back with an empty disk and every store committed | 8,156 | 1.9 s |

## Hub CPU

16 sites of 1.23 million cells (date, product, promotion, channel), 400 distinct fragments over 1 to 91 days, 8 DuckDB threads and 8 workers. Process CPU and the slowest wait, single runs on a shared machine:

| Burst | Whole results cached only | With base and patch split, derived roll-ups and corrections |
| --- | --- | --- |
| First | 68 s, 4.5 s | 56 s, 3.8 s |
| Repeated after a commit (third repeat) | 38 s, 2.6 s | 4.7 s, 0.27 s |
| After three products moved | 65 s, 4.4 s | 8.3 s, 0.54 s |

- Derived roll-ups gain only 18% in the first burst, which pays the rent and the builds. Their gain on later distinct fragments was not measured by itself.
- The first design rebuilt derived roll-ups and cached results after any change of a looked-up column. On a similar data set that burst cost 66 s, as much as a cold one, and 11 s with corrections against a baseline snapshot.
- A repeated fragment still costs about 12 ms of CPU, mostly DuckDB's fixed cost per statement. A `LIMIT` hint that makes the optimizer hash the patch rather than the reference table took the third repeat from 4.9 s to 4.6 s, which is within the noise.
- Cells take 13 to 16 bytes on disk.

## Wrong guess

`CHECKPOINT` was expected to wait for writers. It fails instead, which showed only when the random histories ran it in every pass. A lock between writers and checkpoints was not enough: it was still refused, apparently for committed transactions that a reader outlived. A refused checkpoint now waits for the next pass, and is forced after 10 minutes. The tests checkpoint often.
