# Limiting the use of a site's link

**Problem.** Card payments share a store's link, and a transfer took all of it.

**Choice.** Each sender paces its batches, in slots of 10 ms, and counts 120 bytes of headers for each packet. A site's
connections share one pacer. Its two hubs do not coordinate, so each sends at half of the limit. The limit is in the topology,
which reaches running nodes, while a setting needs a restart.

**Result.** A bulk transfer on a local cluster, by the site's count of sent bytes in each second, which omits the headers:

| `link.max_mbit` | Set by | Mbit/s |
| --- | --- | --- |
| 1 | The first start | 0.91 to 0.96 |
| 0.5 | A restart | 0.45 to 0.49 |
| 2 | `cluster apply`, while the nodes ran | 1.84 to 1.87 |

The direction from the hubs, and the schedule, were tested only in process. Retransmissions are not counted.
