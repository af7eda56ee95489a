# The leader's cost in a burst

## Problem

At 640 sites, 4.2 s of the mean wait in a burst of 10,000 lay outside the hubs, and the three coordinators used 66 CPU-s. [fixed-cost.md](fixed-cost.md) has the earlier work.

The test bed had 3 coordinators, 4 hubs, 8 tiny sites and the client on 4 cores of a busy machine, with `retention.materialization=always`. It ran `dashboards` bursts of 2,000 with `--templates all`
over HTTP, in which 38% of the texts were new. The cores were saturated, so only CPU time is compared. The runs are single, and no answer was compared with the oracle.

## The leader compiled what a follower had just compiled

Profiled milliseconds for each query, over the fifth to seventh bursts:

| Threads | Leader before | Leader after | Follower before | Follower after |
| --- | --- | --- | --- | --- |
| SQL compiler | 0.46 | 0.21 | 0.23 | 0.27 |
| Netty | 0.23 | 0.22 | 0.20 | 0.19 |
| Requests and replies | 0.21 | 0.22 | 0.19 | 0.18 |
| Scheduler and planner | 0.20 | 0.22 | | |
| JIT, and threads that have ended | 0.30 | 0.37 | 0.21 | 0.17 |
| All | 1.71 | 1.53 | 1.08 | 1.07 |

A new text takes 1.2 ms to compile, and under 0.1 ms to decode. So a follower now sends its compilation with the submission. In a burst of only new texts, that saves the leader an estimated 0.7 of 2.4 ms.

It costs the follower 0.2 ms for each new text, and up to 64 KiB on the link between coordinators. The leader keeps the bytes for at most 10 s, within a 64th of its heap. Site links and the log are unchanged.

| Option | Verdict |
| --- | --- |
| Put the compilation into the log entry | Not built. Every replica would write it, and it would become a stored format. |
| A call of its own | Not built. It could arrive after the commit, and a call costs about as much as the decoding. |
| **An attachment of the forwarded entry** | Chosen. It arrives first, and shares the batch's call. |
| Let followers compile the leader's own submissions too | Not built. It would save another 0.13 ms here, and needs a timeout and a balance between the nodes. |

The compilation of an admitted query also overtakes its user's admissions now. That was not measured.

## What remains

- **The profile is flat.** Outside the compiler, no method that could be removed has over 3%. The event loop has 12%, so it is no serial limit on 4 cores.
- **The JIT** took 37% of the leader in the third burst, and still 18% to 24% later. `-XX:CICompilerCount=2` might defer part of it. That needs a leader on cores of its own to measure.
- **The JIT's queue is slow while it is long.** After a first burst of `bench-leader` with 640 sites, HotSpot's `select_task` had 10 of the JIT's 24 CPU-s. The options that keep the queue between bursts cause that.
- **A hub's fixed cost is at the roofline:** 0.43 ms for a one-store query that an aggregate answers. In the bursts, a hub of four spent 0.33 ms in requests, 0.18 in Netty and 0.04 in the result log. So the exchange and the results' copies were left alone.

## The lost one-store rate

The rate had fallen from 5,124 to 3,494 queries a second, while the rows of a query rose from 45,000 to 105,000. These runs had 3 typical stores, one hub, one coordinator and 256 connections on 4 cores:

| CPU time for each query, ms | Hub | Coordinator |
| --- | --- | --- |
| No aggregate: 175,000 rows | 1.8 | |
| With an aggregate, HTTP | 0.43 | 0.95 |
| With an aggregate, PostgreSQL protocol | 0.44 | 1.0 |

A row costs 7.8 ns, so the two runs' queries cost the hub 0.78 and 1.25 ms. That ratio, 1.6, is near the rates' 1.5.

The phase lasts about 10 s, and a hub built nothing from its history in the first 30 s, later 60 s, of an uninterrupted load. So the phase read whatever aggregates the earlier bursts had left.
c6c0bd44 builds fewer, which is the likely cause of the rows. It was not reverted to confirm that.

From 5 s into a burst, a hub now builds an aggregate whose savings exceed its cost 12 times. With a delay of 3 s, the aggregate served from the 6,000th query on. Before, 48,000 queries over 53 s had none that covered a fifth of the rows.
With 5 s, a run of `bench-shard --stores 3 --phases one-store --set retention.materialization=always` read 180,000 rows for each of its first 6,000 queries, and 470 for each of the next 24,000. The oracle agreed with all 200 answers that it compared.
It costs no bytes on site links, and the aggregates' memory limit is unchanged. A burst that ends right after such a build has paid for it in vain. Neither 32 stores nor a burst of 10,000 was run with it.

At 0.95 ms, a coordinator of 4 cores serves 4,200 queries a second on this busy machine, so it is the next limit. Compiling is 26% of that.

## The cost of audited sign-ins and of read barriers

One JDBC client at a follower of 3 coordinators, with tiny sites, on 4 cores with only the C1 compiler. An fsync took 0.25 ms. Each commit ran twice, alternately.
The CPU time is that of all coordinators.

| Median wait; CPU time, ms | 4b4bc3cf | After the fixes |
| --- | --- | --- |
| Sign-in | 15.7 to 17.0; 6.9 to 8.4 | 18.0 to 18.3; 13.1 to 15.5 |
| Sign-ins on 16 threads: rate; CPU time | 184 to 218 a second; 3.6 to 4.2 | 164 to 182 a second; 6.7 to 7.9 |
| Query on a saved table | 15.8 to 20.7 | 15.9 to 16.9 |
| The same in a repeatable-read transaction: added wait | 0.3 to 0.6 | 1.7 to 2.1 |
| The same after the transaction's own write: added wait | -1.4 to 0.3 | 2.1 to 6.1 |
| `INSERT` of one row | 20.9 to 27.3 | 25.7 to 27.9 |

A sign-in waits about 2 ms longer, and takes twice the CPU time, since each coordinator writes its event. A read barrier adds about 2 ms here. It is two round trips at a follower, and an fsync is the disk's,
so both are longer between zones and on slower disks. A plain query pays neither. Nothing was changed.

## The figures of `bench-leader`

With `--duration 20`, and all processes on 4 cores of a busy machine:

| Phase (simulated) | Leader | Median wait |
| --- | --- | --- |
| Idle | 0.3 cores | |
| 250,000 queries an hour | 1.1 cores | 0.04 s |
| A burst of 10,000; the same again; other texts | 55, 8.5 and 21 CPU-s | 25 s; 3.1 s; 7.2 s |
| First query after the leader is killed | | 1.6 s |
