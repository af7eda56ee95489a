# One execution model for bursts

The exchange has since changed: see [one-round-dispatch.md](one-round-dispatch.md).

## Problem

At 640 sites, later bursts had a p99 of 29 s, and 31 s with a hub losing power. A review of the code added these causes:

- A query had 16 mutable fields, and four mechanisms for "run A, then B".
- A burst made one RPC for each fragment and hub, about 35,000. Full memory threw, and the query was tried again.
- One failed hub failed every attempt that read from it. An election or a membership change planned everything again.
- The first query at each version waited for every site to close it.

## Measuring

The first test bed had 640 real sites in two JVMs. A burst of 300 queries cost them 4,250 CPU-seconds and timed out, so it
measured only the machine.

The second has three real coordinators, and 20 real `HubExecutor`s in one JVM over a simulated store of 640 sites. Every hub
returns the memoized cells of one store with 36,000 products and 2,000 lines a day, so evaluation costs nothing, and parts
by product or customer are smaller than those of 32 real stores. A quarter of the hubs repeat a chunk at each version, which
defeats the residual cache. The client sends the 2,000 queries of `carpool workload --workload cold-burst` at once over
HTTP, and reads the first page. The harness is not in the repository.

Everything on the same 8 cores, alternately, on a 32-core machine with a load average of 130 to 220:

| | Before (parent of 9cf729a) | After (6a485cd) |
| --- | --- | --- |
| Known SQL, p99, s | 3.9, 3.9, 2.6 | 2.9, 2.7, 2.7 |
| Known SQL, median, s | 3.4, 3.4, 2.4 | 2.3, 2.3, 2.1 |
| Known SQL, CPU-seconds of all hubs | 20.5, 20.5, 16.8 | 16.4, 15.9, 17.6 |
| All SQL new, p99, s | 5.7, 3.6, 4.1 | 4.3, 3.6, 4.5 |
| Lone query, median, ms | 28, 23, 22 | 29, 31, 30 |

The gain without faults is small, and a lone query became slower. One suspect was the release of its window, which was sent at
once and competed with the commit. It waits 20 ms again; that was not measured. The simulated sites answer at once, so
the table does not show what announced versions gain.

With the leader alone on 4 cores, and the hubs on 24 cores shared with other work at a load average of 80, the p99 was 1.1 and
1.3 s for known SQL, and 1.4 s twice for new SQL.

| Stage of a burst | Measured | Roofline, estimated |
| --- | --- | --- |
| Submission and Raft | Acknowledged after 0.24 to 0.28 s | 0.02 s: 1 MB in a few fsyncs |
| Compilation, all new | 2 to 2.5 CPU-seconds on the leader; acknowledged after 0.5 to 0.7 s | 0.5 s on 4 cores at 1 ms a query; 0 when cached |
| Filters, at an announced version | None in the burst; 0.05 CPU-seconds of one hub for each version | The same |
| Planning, with all columns held | 0.06 CPU-seconds | |
| Dispatch and completion | 0.23 CPU-seconds of the scheduler's thread; the last large window closed at 0.23 s | 0.04 s to encode the plans |
| Decoding the plans | 60 ms of CPU for each hub | 3 ms at 1 GB/s |
| Exchange | 0.1 CPU-seconds for each hub | 0.01 s for TLS and digests |
| Residuals | 0.34 CPU-seconds for each hub, or 3.4 ms a query | 0.16 s, at DuckDB's 1.6 ms for a trivial statement |
| Result storage | 7 ms of CPU for each hub | One fsync on each of two hubs |
| Commit and result read | 0.01 to 0.1 s after the completion | 8 ms, as for a lone query |

So a hub of 8 cores spends under 0.1 s of a burst outside its store, and the leader's compiler is the largest remaining cost.

## Decisions

**Memory is reserved only by the receiver.** If a source kept a part reserved until its query ended, two queries could each
hold one hub's memory and wait for the other's. Reserving by the planner's estimate fails too, since that can be 80 times
off. So a finished part goes into an evictable cache, the merge hub learns its size, reserves that, and then pulls it. The
digest in the announcement also answers a repeated query without any pull.

**Streams are long polls.** Pushing needs a retry protocol for lost deliveries, and has no request from which to count an
age. A failed poll tells the receiver exactly what it may have lost.

**Every hub gets the whole plan.** The leader encodes it once instead of 20 times, and a failover is then only a new
assignment of sites.

**A new leader takes over runs, not plans.** Putting plans in the Raft log would add megabytes to each burst. The hubs list
their runs by query id and membership version instead. A run that is hit by a second failure is planned again.

**Bursts yield on the workers.** A gate that starts only a few reads at a time would delay a cold burst's transfers, which
start with the reads. So other windows get a lead of 30 s in the workers' queue instead.

**Residuals of up to 2 million cells run on one thread,** instead of 300,000. In one profile, 5.4 of 29 CPU-seconds were the
caller polling DuckDB's threads, and 1.1 were copies of reference tables. By itself this took the slowest lone query, a
chain-wide top N of products, from 0.22 to 0.08 s.

**Site sets stay ranges,** now in an `int[]`. With consecutive sites, a hub's set is one range, and dates use the same class.

**`OverloadDetector` stays.** Backpressure bounds memory, but does not tell a cold start, which must be admitted whole, from
an overload. The scheduler has one definition of a burst, in `UserLoads`.

**Commit times survive a restart** as marks in a ring file without fsync. A lost mark only overstates an age. Deriving the age
from the version's number would understate it after a `min_version` in the future.

## Overload and faults

`excess_load.py --cases excess --burst-size 500 --warm-up-seconds 45 --seconds 75` ran once, with the coordinators on 4 cores
and all other nodes on 2. One user offered ten times the goodput. The other user's median went from 0.04 to 0.21 s, and its p99
from 0.09 to 7.6 s, far above the target of twice the normal one. By intervals of 15 s, the p99 was 1.7, 0.7, 8.1, 0.2 and 0.8 s.

The 8 s came when admission lowered the running limit below the number of queries already running, which also closed the
other users' share. That share is now counted separately. Only the simulation has tested the correction.

`bench/faults hub coordinator --sample 0.1 --burst-size 600` ran at a load average of 100 to 250. In its 8 hub and 6 leader cases
no query failed and no compared answer was wrong. Four hub cases and three leader cases missed their time limits. Four hub
cases missed the byte limit; in the two that were examined, the bytes were background column transfers. The run stopped
at the first coordinator restore, which never saw 300 unfinished queries.

## Wrong guesses

- That 35,000 RPCs were a large cost. Removing them changed the hubs' CPU by about as much as two runs differ.
- That moving residuals to one thread cut the hubs' CPU from 29 to 17 s. The old code also takes 17 to 20 s once its JVM is warm.

## A simulation failure that its seed did not replay

`SchedulerSimulationTest` once left a query unfinished, and then passed with the same 27 seeds. The planner chooses among
equally loaded merge hubs by the hash of a query's fragments, which contained the identity hashes of two enums. Those depend on
what the JVM ran before, so a seed gave another history after other tests. With value hashes, four JVMs with different
`-XX:hashCode` modes gave the same histories.

About 400 further seeds showed the symptom in 4. An `EXPLAIN` ends with a query that returns its text. A new leader inherited that run
while its own copy of the query was still at the first stage, so it received a result that no stage awaited, and the query
waited for its timeout. Only the answer stage now inherits a run. The original history was not recovered, so that this bug
caused it is an inference.
