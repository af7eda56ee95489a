# Copies under load

## Problem

At 640 sites, a tenfold load raised the copy budget, and saturated hubs fetched 4 GB of columns. About 800 queries were in flight for two minutes ([whole-chain.md](whole-chain.md)).
The run's logs do not show what they waited for. The code had three ways to make them wait, and none was reproduced at that size:

| Cause | Change |
| --- | --- |
| After 60 s of a burst, background decoding got half of the workers. The background share weighs as much as one user, so the fair queue did not limit it either. | Saturation closes the gate too. After a minute of it, decoding gets one worker. |
| Columns replaced a finished aggregate of an eighth of their size. Each decision was for one site and one cover, so nothing bounded their sum: a million rows at each of 32 sites are 6 s of a hub of 8 cores, for one cover. | A saturated hub starts no such copy. Otherwise queries await at most 2 million rows of a site, and a million for each worker. |
| A query that joined a background transfer after it was sent left it at a tenth of the site's time, and behind the other sites' permits at the hub. | The hub sends the request again with the query's ids, and declines its payload. The site already merged equal requests, so the protocol is unchanged. |

Columns that cost less than the aggregate still replace it at any load.

| Option | Why not |
| --- | --- |
| No copy at all while a hub is saturated | A hub that stays saturated would pay for aggregates for ever, which breaks the bound of 2C. An accelerated replay is such a hub. |
| The process's CPU time as the signal | Hosts took up to a third of a hub's time, so a saturated hub can show 70%. |
| The idle workers of the background share | A light share overtakes a heavy one, so it always sees idle workers. |
| A timeout, after which the query takes the aggregate | Both then cross the link. |

## Bytes

3 typical stores, a warehouse and one hub on four cores, with `dashboards` and all templates for 33 minutes at speed 6. The hub was saturated in each burst.
Single runs of one build; the answers were **not checked**. A compiler shared the cores with the second run, which explains some or all of its delay.

| | Aggregates, MB | Columns, MB | Total, MB | Transfers that a query started or joined | Refused queries |
| --- | --- | --- | --- | --- | --- |
| With the limits | 7.2 | 64.7 | 73.9 | 2 | 636 |
| Without | 8.2 | 64.6 | 74.9 | 6 | 961 |

So no cost showed, but the runs cannot exclude one of about 1 MB. Replacement once saved 3.7 MB of such a run ([materialization-policy.md](materialization-policy.md#three-typical-stores-on-a-cluster)), which bounds it.

## The store's cost for each read

30 tiny stores and a warehouse at one hub, on four cores, with three bursts of 1,000 different queries. The oracle agreed with the 384 answers that it compared. CPU seconds of one profile:

| Burst | The hub, without its JIT | Collecting the sites' inputs | Saving the state | Maintenance |
| --- | --- | --- | --- | --- |
| Cold | 16.0 | 0.9 | 0.8 | 0.4 |
| Second, mostly from aggregates | 9.2 | 0.7 | 1.2 | 0.2 |
| Third, mostly from columns | 2.5 | 0.1 | 0.05 | Under 0.02 |

So a read from columns costs little. Most of the maintenance encoded the descriptions of old and pinned revisions, only to check them for damage. It now skips those that were never encoded, which was not measured again.
Before this profile, each site of a read from aggregates also listed all connected sites, which visits 640 channels in the whole chain. By estimate, that took 20 us each time.

By the code, the decoding limits do not serialize a cold burst: with a heap of 19 GiB, a transfer of up to 38 MB of decoded rows takes no permit. Appends to the change logs share two permits, and those of all sites took about 0.02 s in the third burst.

## Unrelated queries

An outside run found that 99 unrelated queries on a star schema cost 77% more than with `none`. Its queries were not available, so three traces ran on four hotels:

| 99 queries | Aggregates and columns with `none`, kB | At 1dfea8c0 | Now |
| --- | --- | --- | --- |
| Drawn from the hotel workload | 60 | 66 | Not run |
| Random groupings, half of them with two fragments | 655 | 652 | Not run |
| The same with small results and a filter of their own, four fifths with two fragments | 87 | **179** | 87 |

The third trace reached 128 misses at a site, and its queries' own fragments shared enough covers for 1.25 reads for each fetch. Demand then counted as broad, and the penalties of the misses bought columns up to 2N, although sharing had saved no byte.
Broad demand now also needs 256 shared reads at a site. The oracle agreed with the 20 answers that it compared. My first guess was the break-even rule, which can double the bytes of any workload that ends just after it. That remains possible.

## What the first half hour cannot regain

The guess was that the last part of a copy is speculative, since a small table's steps are all due, even those without a miss. The first run above logged the missing steps of `sales` by their gain, which counts the penalties:

| Minute, about | Missing, MB | Of these with a gain under 1/16 of their size | Of these without a miss |
| --- | --- | --- | --- |
| 7 | 56 | 19 | None |
| 16 | 51 | 17 | None |
| 22 | 11 | None | None |

So by minute 22, every remaining step would repay itself within about six hours at the rate so far. Leaving such steps out would only move their bytes into later hours, and add misses.

The selection waited for the limit of 2N until the end, with about 5 MB unspent at times, since a batch is a tenth of the earlier copies. **The bound of 2N keeps the reads that need a site above 1% after minute 15**, and the first half hour's bytes and those reads move in opposite directions. Neither was changed.

## The limits

Coding a column takes far more CPU time than scanning it, at both ends. A hub is *saturated* while four of five heartbeats find no idle worker.

| Transfer | Limit |
| --- | --- |
| In the background | None starts or is decoded during the first minute of a burst or of a saturation. After that a saturated hub gives them one worker, and any other half of its cores. A site's run in turn, and have about 2 MiB each. |
| In place of a smaller aggregate | None starts at a saturated hub. Queries wait for at most 2 million rows of a site, and a million for each of the hub's workers. |
