# The site link protocol

**Problem.** Once aggregates are retained, a site's traffic is mostly small: an advance and a few diffs for each version,
and bursts of up to 2,000 requests. Requests count as much as replies.

All figures are single runs on a shared, busy 32-core machine. Bytes are counted by a TCP proxy or the ledger.

## Messages

| Option | Result |
| --- | --- |
| One RPC call for each request | Not built: each would need its own frames in both directions, and a definition's full text. |
| Batched calls with interned definitions | Built first. The acknowledgement of each batch is one more TLS record, so it was replaced before it was measured. |
| Batched one-way packets, every subexpression interned (chosen) | 2,000 diffs with empty results: 61,469 bytes when each definition is new, 21,784 when repeated. |

A single exchange costs about 60 bytes each way, of which 22 are the TLS record: an empty advance takes 57 up and 60 down.

An idle site with two connections sent 312 bytes and received 312 in 184 s, which is 12.2 kB an hour.

Wrong guess: that encoding decides the cost of a batch. The repeated batch first took 33,855 bytes with the same encoding.
Each diff queried the changed dates again, so replies trickled out in many small packets. Caching the dates for each pair
of versions gave 21,784, and cut the test from 14.2 s to 4.6 s.

## Resuming

The hub keeps 64 segment calls in flight. The first resume test cut the connection after 75% of 1.44 MB, and the site
resent 1,445,751 bytes: the RPC layer sent messages of one priority round-robin by frame, so no segment was complete. A
message now keeps its turn for its first 128 KiB, and the test's bound of half the payload holds.

On a link shaped to 200 Mbit/s and 80 ms without loss, a 22.0 MB transfer ran at 148 Mbit/s including slow start, and at
185 Mbit/s over its last 70% (socket bytes, sampled from the ledger every 20 ms; the socket asks for
BBR). Scanning, sorting and encoding it took 26 s, against 1.2 s on the link, so the site's CPU limits cold bulk.

## Reference data

Pushing columns would make each hub track what a site holds, across two hubs, reconnects and restarts. Instead a fetch
carries each column's last change version, interned to one byte, and the site pulls what it lacks. That costs one round
trip after a change. With 5,000 products, a fetch sent the site 153 bytes after a change to a column that it does not
read (including a new definition), and 204 after one product changed category.

Copies between hubs first used the site link's codec: the second hub had its copy of 40,000 products 2.5 s after the
first. They now use the fast codec.

With site 0's process stopped, a query waited 18.8 s for the failure detectors before it fell back on the distributed
version. A hub that has a copy now waits at most 5 s.

## Bytes by kind

Two realistic stores, a warehouse and one hub on loopback; standard templates, seed 3; single runs of
`bench/links/link_usage.py`. The second column is the first 150 s of the mixed workload at 12,000 queries an hour, after the burst.

| Kind | Cold burst of 1,000 | Then 399 queries |
| --- | --- | --- |
| Cells | 5,739,158 | 3,735,215 |
| Reference columns, to the sites | 456,404 | 0 |
| Reference tables, from site 0 | 413,432 | 0 |
| Framing, TLS and keepalives | 93,760 | 57,281 |
| Requests | 22,976 | 6,215 |
| Diffs | 0 | 5,649 |
| Change log | 90 | 3,616 |
| Statistics | 1,856 | 0 |

The sites received 499,248 bytes in the burst, against 850,405 before three changes: the second chunk codec, deflated
request packets, and reference columns that are predicted from those that the site holds. The planner changed between
the two runs too. By itself, the codec takes 12% off the reference columns; the other two were not measured apart.
Dense keys needed no work: a key column of consecutive ids costs a few bytes.

A table's columns are now copied one at a time, which costs a round trip for each. Only the rows at the start of a
copy, 10 minutes before the version that is read, are predicted; later changes are sent as before.

Not built: replicas that survive a restart (a restart fetches the columns again), and less framing for deltas. Framing is
several times the diffs and the change log together, although part of it belongs to the cells.

## Utilization

`cluster up --wan PROFILE --set sharing=none` with one realistic store, and `link_usage.py --sql` for its (date, product,
channel) sums. The clock starts when the hub learns of the spooled payload. The sockets ask for BBR, the MTU is 1500,
and the machine's load was 116 to 195 on 32 cores, which also delays the shaper.

| Link | Payload | Time | Utilization |
| --- | --- | --- | --- |
| 20 Mbit/s, 80 ms, 0.5% loss | 0.47 MB, the connection's first | 0.61 s | 31% |
| The same | 5.4 MB | 2.39 s | 91% |
| 200 Mbit/s, 80 ms, 0.5% loss | 5.4 MB, three in turn on a new connection | 1.21, 0.74 and 0.56 s | 18%, 29% and 39% |
| Raised from 20 to 200 Mbit/s on an open connection | 5.4 MB | 1.99 s | 11% |

At 200 Mbit/s and 80 ms this payload is 2.7 bandwidth-delay products, so the hub's request alone limits it to 73%. The
rising figures suggest that BBR's rate estimate explains the rest; that was not confirmed. Sending while encoding was not
built. It could save at most the times above, in queries that took 20 to 32 s under this load.

## Result

Socket bytes on loopback. `mvn -pl hub -am test -Dtest='TransferTest,ReferenceStoreTest'` checks upper bounds for the
batch and reference rows, and compares the ledger with a counting proxy.

| Exchange | Bytes, both directions |
| --- | --- |
| Advance without changes | 117 |
| Advance with one updated row of 2 columns | 124, of which TLS takes 76 |
| A known definition with an empty diff, in a batch of 2,000 | at most 11 |
| A new definition that differs in one constant, in the same batch | at most 31 |
| An idle site with two connections, per hour | 12,200 (extrapolated from 184 s on a cluster) |
