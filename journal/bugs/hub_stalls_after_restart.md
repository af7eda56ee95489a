# hub_stalls_after_restart

**Found by:** the [run at 640 sites](../where-the-time-goes.md#why-the-last-ones-were-last-and-what-stands-in-the-way), whose logs are gone. **It is still open.** A second run repeated it after the fixes below, and [showed a cause](#the-second-run).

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

A read limits its wait for an aggregate's lock by what a scan would cost, but not its wait for the permit. The permit came with the [bound on bulk changes](../hub-change-memory.md), so the stall is partly that fix's cost.
The hubs also computed for 41% of the time, and 926 CPU-s at the median, so ending the wait alone may not suffice.

**To try:** let a read give up the permit as it does the lock, admit large tasks by their total rows, do not count the selections that aggregates share, and move loaded aggregates together before reads need them. None was tried, since no time was left for a run that could check it.

**Test:** `MaterializedAggregateTest.readDoesNotBlockWhileAnotherTaskHoldsManyChangedRows` is an expected failure. It shows the unbounded wait, and not the CPU time.
