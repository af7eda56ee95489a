# hub_stalls_after_restart

**Found by:** the [run at 640 sites](../where-the-time-goes.md#why-the-last-ones-were-last-and-what-stands-in-the-way), whose logs are gone. A second run repeated it after the first fixes, and [showed its causes](#the-second-run), which [have been fixed](#the-fixes-after-the-second-run).

**Symptom:** After a restart of all nodes, one hub read little for 180 s. It logged idle workers, 4.5 GB of reserved memory, one long residual, and stalled reads of a few sites with retained aggregates.

## What the log meant

7 sites and two hubs on four busy cores were killed in a burst, lost their page cache, and were restarted. The hubs logged the same: `idle_worker_count=4` of 4, and reads of single sites that were 35 s old. Thread dumps showed over 150 tasks waiting for those workers.

- The log counted the threads that its own, idle account could start, since a light user overtakes a heavy one. It now has the running and the waiting tasks.
- The reserved memory was that of the materialized aggregates, as it probably was at 640 sites, where they took 4 to 4.7 GB.

So that hub seemed to have a backlog, and not to be blocked. That was only half of it.

## Causes and fixes

| Cause | Fix | Test, which fails without it |
| --- | --- | --- |
| Reads waited for all saved aggregates, but for at most 20 s. Loading took up to 61 s, half of it for the standby's shard. The burst then scanned rows and built the aggregates again, on the workers and the disk that the load needed. | A read waits only for the aggregates that can serve it, which are loaded first, and for as long as the load makes progress. A small read and a version's maintenance do not wait. | `MaterializedAggregateTest.onlyTheReadsThatASavedAggregateServesWaitForItsLoad` |
| Every read took the workers' monitor to count them. One dump had 77 threads blocked there. | The count is volatile. | None |

**What failed on the way:** The first guess was that the residual's reservation had blocked the reads. By the pool's rules, 4.5 of 13 GB cannot.

A query's age counts for at most 20 s in the order of tasks, so behind a longer backlog each of its stages queues anew, and the dumps had the old reads in such stages. Removing that bound was tried and reverted. On the same cluster, overloaded by a cold start, it did harm:

| After about 210 s, one run each on busy cores | Answered | Refused | Unfinished | Reruns |
| --- | --- | --- | --- | --- |
| 35854ba2 | 4,079 | 1,223 | 13 | 40 |
| With the fixes, without the bound | 3,726 | 0 | 1,817 | 641 |
| With the fixes and the bound | 4,660 | 345 | 410 | 175 |

Longer runs of the first two agreed: the median wait was 7 s and 32 s, and without the bound 9 queries timed out. The overload was detected much later, and queries ran again for their snapshots' age. The order of tasks may not be the only cause of the late detection.

The final version answered all 9,376 queries of the run with the restart, with a median wait of 4.7 s and none refused or stale. The oracle agreed with the 88 that it compared. Few queries were running at the kill, and the saved aggregates were small, so that run does not test a slow load.

**Cost:** After a restart, a large read waits for a slow load instead of scanning.

## The second run

At 640 sites and 8e1fcd32, 114 of the burst's 2,000 queries timed out, against 1 before. The queues were empty 315 s after the restart. That build had the two fixes, but lacked the age bound, which was restored later.
So the run cannot tell whether the fixes helped.

Thread dumps and recordings of three hubs showed:

- Each loaded about 200 aggregates of 4.2 to 4.6 GB in 37 to 94 s.
- Reads and maintenance then moved them across the reference keys that had changed since they were saved. `Maintenance.applyChangedKeys` had 27 to 43% of the CPU samples.
- 7 to 10 threads of each hub were blocked in `ChangedRowsPermit.addRows`, which admits one large task. Its holder was searching segments that were not in the page cache, and one hub had 56% of iowait.
- Other workers waited for those aggregates' locks, and 1,100 to 1,400 tasks waited for workers.

A read limited its wait for an aggregate's lock by what a scan would cost, but not its wait for the permit. The permit came with the [bound on bulk changes](../hub-change-memory.md), so the stall is partly that fix's cost.
The hubs also computed for 41% of the time, and 926 CPU-s at the median, so ending the wait alone would not suffice.

## The fixes after the second run

| Cause | Fix | Test, which fails without it |
| --- | --- | --- |
| A move held the changed keys' rows of all dates at once. Over 3.3 million made it large, so all aggregates moved in turn. | It aggregates one period at a time, and counts only that period's rows and its groups. | `ChangedKeyMaintenanceTest.maintenanceNeedsNoPermitIfEachPeriodHasFewRows` |
| A read waited for the permit without a timeout. | It waits as long as for the lock, and then scans. | `MaterializedAggregateTest.readDoesNotBlockWhileAnotherTaskHoldsManyChangedRows` |
| Two minutes after the restart, most samples of the moves still searched and gathered the keys' rows. Their cache has a thirtieth of a full pool, and more than four new keys were cached only as a set, for one version. | The rows that aggregates use stay for 45 s in a cache with eight times that share. One search for up to 128 integer keys is divided by key, so other lookups, versions and results share it. | `maintenanceSharesTheRowsOfEachKeyEvenIfTheCacheOfKeysEvictsThem` |
| A read valued a scan as on a warm hub. So it scanned cold segments instead of making a move that maintenance would make anyway. | Until a loaded, recently read aggregate has moved once, a scan counts 32 times. | `readMovesALoadedAggregateInsteadOfScanning` |

The in-process benchmark, whose `outage_s` skips versions before a restarted burst, had 174 million rows, a pool of 3.2 GB and 8 workers. Both builds loaded the same 34 aggregates, and ran side by side on a busy machine, once each, with a warm page cache.

| Before, after | Outage of 120 s | Outage of 300 s |
| --- | --- | --- |
| The version's maintenance, s | 11.1, 4.8 | 11.2, 5.3 |
| The burst's median, s | 7.6, 4.8 | 9.9, 5.3 |
| Its p99, s | 12.7, 8.4 | 13.2, 9.1 |
| Billion rows scanned | 3.8, 3.3 | 4.1, 3.6 |
| CPU-s, with a cold JIT | 80, 74 | 81, 88 |

**So the waits fell by a third to a half, and the CPU time did not.** With so few aggregates, the first gathering of each row is half of the moves' cost. A hub with 200 aggregates was not measured.
A local cluster of 4 stores was killed under load and restarted without its page cache. It answered all 4,482 queries, and the oracle agreed with the 247 that it compared. Both reproductions of bulk corrections pass.

**What failed on the way:** An aggregate whose keys have too many rows is dropped. Period by period, that showed only after most of the work, which made 4.6 times the corrections in the longer outage.
A sample now decides first. It underestimated some there, so 2.7 times remain. Fresh runs of the benchmark could not be compared at all, since each selected other aggregates.

**Cost:** A large move takes up to a quarter of the caches' memory from the decoded columns. After a restart, a read may wait 6 s for another's move.

**At 640 sites:** [No query timed out](../whole-chain.md#run-at-8c7fb46d) in one run with these fixes, and the burst ended in 97 s.
