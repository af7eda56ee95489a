# Bounding a hub's changed rows in total

A hub limited each site's changes, but neither their sum nor the copies made while they are decoded.

| Option | Verdict |
| --- | --- |
| Divide the limit of one site by the number of sites | Rejected. One store's correction would lose its columns on an otherwise empty hub. |
| Reserve each decoding in `MemoryPool` | Rejected. Decoding runs on CPU workers and under locks, where a wait for the pool can deadlock. |
| Fold a change that does not fit into its segments at once | Not done. It saves a transfer, but a scattered change rewrites a whole site under its update lock. |
| One budget for all logs, and a limiter whose holders wait for nothing | Chosen |

`LogBudget` counts payloads before their download, and rows before their append. `DecodingLimiter` is a leaf, so any thread may wait for it.
Tasks that gather changed rows learn their size as they go, and a weighted wait would deadlock there. So `ChangedRowsPermit` admits one large task at a time.
That [serialized the moves across a frequent key](bugs/hub_stalls_after_restart.md#the-fixes-after-the-second-run), which now hold one period at a time.
What is derived from a log is held softly.
