# The exchange among hubs

## Question

The one-shard benchmark has one hub, so it sends no partial result to another, and its hub is no standby. One machine cannot hold several hubs of
8 cores with 32 typical stores each. What do the exchange, the standbys and the leader's work for each hub add to a warm burst? What does the loss of a zone cost when the
remaining hubs are on their own machines? The run uses 6 hubs in two zones and 192 sites, the smallest layout in which a zone has more than two hubs.

## Run at 7090449b

180 stores and 12 warehouses, 16 on each machine of 8 cores, with 40 ms and 0.1% loss. The `dashboards` workload ran from empty hubs, with its bursts 140 s apart instead of 900.
The nodes took 80 core-hours. No query of 35,262 failed or was refused. The oracle agreed with the 354 answers that it compared, of which 80 are chain-wide.

| Phase | Median, s | p90, s | p99, s | Limit |
| --- | --- | --- | --- | --- |
| Cold burst | 34 | 50 | 53 | Sites; the profiled hubs used about one core each |
| Bursts 2 to 5 | 0.9 to 1.4 | 2.6 to 10 | 11 to 16 | The hub with the most rows, on a year of one category, while columns were arriving |
| Burst 6 | 1.7 | 2.8 | 4.9 | |
| A burst of 10,000 | 6.5 | 11 | 21 | Hubs: distinct customers, decoding evicted columns (18%) and garbage collection (9% to 15%) |
| Burst 7, after 15 minutes | 0.69 | 1.4 | 2.6 | Cross-site joins and distinct counts |
| Burst 8, in which three hubs and the leader were paused, while a store was paused | 4.6 | 16.5 | 17 | The replay's client; see below |

- **The exchange is not the limit.** Partitioning and merging took about an eighth of a hub's samples in the burst of 10,000. The leader used 2.9 cores for one second of a burst.
- **A chain-wide query waits for the slowest hub.** In burst 5, four hubs finished after 4 s. Another, which had scanned 1.5 times their rows, stayed busy for 20 s.
  Shards have equal numbers of sites, not of rows.
- **The zone's loss cost 2 MB on site links**, so no retained data crossed again. Clients of the remaining coordinators had a p99 of 9.1 to 9.6 s, and 2.6 to 3.6 s in the next burst.
- **A wrong guess:** the plateau at 16 s looked like queries that wait for the paused store. It was the third of the clients that began at the paused coordinator.
  Each waited for its timeout of 8 s, and then for 8 s more in `SSLSocket.close`, which reads from the peer. The client now closes the TCP socket.
- The report counted a machine's interfaces once for each of its 16 sites. Counted once, they sent 105% of the ledgers' bytes.
