# The query log

## Problem

An acknowledged query must survive any minority of coordinators, including one that returns with an empty or old disk. Service must resume within 3 s of losing the leader, and 2,000 submissions must be acknowledged in about a second.

## What Ratis 3.3.0 does

| Finding | How we knew | Response |
| --- | --- | --- |
| A node with an empty or old disk votes at once. Ratis ignores an empty voter only when the candidate has a commit index, which a restarted candidate may lack in our configuration. | With our gate disabled, both cases of `nodeWithEmptyOrOldDiskDoesNotElectLaggingNode` elect a leader that lacks acknowledged queries. | `RecoveryGate` |
| The leader never lowers a follower's match index, so heartbeats alone do not refill a wiped follower. | Source: `getNextIndexForInconsistency` | Every node appends a barrier when it starts. |
| A failed log write only calls `notifyLogFailed`, and commits need the leader's own flush. | Source | The node closes its Raft server. With the leader's file size limit set to 1 byte, acknowledgements resumed after 1.38 s. |
| A JVM pause of 60 s closes the server for good, and a deposed leader starts no election for 10 s. | Source | Both are configured away. |

## Keeping a restored node from voting

1. **Wait for a leader before starting Ratis.** Not built: it cannot tell a restored node from an ordinary restart, and deadlocks when all nodes restart.
2. **A gRPC interceptor.** Not built: it filters the votes that a node grants, but not the node's own candidacy. The gRPC transport would also accept any certificate of the cluster's authority, such as a site's.
3. **Ratis over Carpool's RPC.** Chosen. About 250 lines, which filter both directions and check the peer's name. Ratis's default appender sends no heartbeat during an append, so the transport pings instead.

The gate waits for the log positions of enough peers to intersect every earlier majority, and then acts as a node at the highest position would. Doing that on every start would stop two intact nodes of three from forming a majority. So the bootstrap marker holds the last applied index, and only a node whose log is behind its marker waits without limit; any other waits 2 s. The marker is written on apply, so a disk image taken between an append and its apply, or restored together with the marker, counts as intact.

## A conflict at index 0

On an overloaded machine, a new coordinator never caught up. It had led term 2 briefly and held its own entry at index 0, while the leader of term 3 held one of term 1. The first guess, that Ratis cannot truncate index 0, was wrong. A request that starts at index 0 has no previous entry, and `ServerImplUtils.effectiveCommitIndex` takes the missing index as 0 instead of -1. A heartbeat that arrives before the entries therefore commits the follower's conflicting entry. The follower then refuses index 0 as committed and index 1 for its previous term, and the leader alternates between them without end.

`RaftTransport` limits the commit index of such a request to its last entry, or to -1 for a heartbeat. A lower commit index is always safe, and the next request raises it. `RaftTransportTest` sends these requests to a real follower; both cases fail without the limit.

## Other choices

- **One append in flight per coordinator**, holding whatever arrived during the last. There is no linger timer.
- **Own forwarding instead of `RaftClient`.** A call to a paused leader is dropped as soon as the local node stops following it. Every command is idempotent, so the retry is safe.
- **Reads are local.** Only an unknown id costs a barrier through the log.
- **No wall clock decides anything.** Timeouts count from when a node applied the submission. Expiry is a command that counts finished queries, from the leader's monotonic clock.
- **An outcome names its term**, and is ignored in any other. A leader that wakes from a pause is refused by the hubs, and that error must not become a query's outcome.
- **Admission waits 15 s before it believes a backlog.** A cold burst and an overload look alike at first.

## Figures

Three coordinator processes, two hubs and two small stores, on a shared 32-core machine with a load average of 20 to 35. One Python client.

| Measure | Runs |
| --- | --- |
| 2,000 distinct three-table queries at once, until the last 202, compilation included | 2.87 s (the first requests after start), 0.86 s, 1.37 s; on another cluster 1.14 s, 0.70 s |
| 2,000 identical queries at once | 0.66 s, 0.38 s, 1.23 s |
| One `SELECT 1` at a time, median to the 202 and to the answer | 18 and 36 ms; 13 and 26 ms |
| Longest gap between acknowledgements, leader killed | 1.11, 1.17, 1.42, 0.99 s |
| The same, leader paused | 1.04, 1.18, 0.89, 1.12 s |
| From the fault to the first new answer, all eight runs | 0.96 to 2.38 s |

After each fault, every acknowledged id was read back at the failed node, and none was lost or wrong. In one run, 14 of 1,017 reads got 503 because that node briefly lost both hub connections; the cause is unknown. Page reads now retry for 5 s. Network partitions and power loss were not measured.
