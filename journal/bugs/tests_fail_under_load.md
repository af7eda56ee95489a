# Five tests failed on a busy machine

**Found by:** runs of CI at a load average of 200 to 300. Each failed once, and none showed a bug of the product.

| Test | Cause | Fix |
| --- | --- | --- |
| `ReferenceStoreTest.aStalledSourceLeavesTheCopyReadableAndCatchesUp` | It stalled site 0's link to one hub. CPU starvation extends the update's timeout, and the copy then caught up through another hub. It failed in 4 of 4 starved runs. | It stalls all links of site 0. Another test stalls one, and accepts either right outcome. |
| `ReferenceStoreTest.aColumnThatAHeldColumnDeterminesCostsOnlyItsMapping` | It counted a socket's bytes, which include pings and repeated handshakes. Starved runs had 387 to 540 bytes. The 1,304 of the failure were not reproduced. | It counts the columns' payload, as two similar tests now do. Each limit fell by at least the other bytes of a quiet run. |
| `SchemaChangeIT` | The hub's own copy of the columns fell into the measurement. A run showed its 56,033 bytes beside the query's 69, which add up to the failure's 56,102. | That copy is not always due, so the first schema change counts only transfers with a query. A later one provokes the copy, waits up to 30 s for it, and then counts all bytes. |
| `RpcTest.repeatedContentAndOneWayMessagesCostFewBytes` | A ping's reply counted as 52 bytes of the server. | Its client sends no pings. |
| `HubExecutorTest.failsOverToTheStandbyInsideAPartitionedMerge` | An early failover let one read cover both sets of sites. | It waits for the first read. |

**What failed on the way:** The first guess for `SchemaChangeIT` was a reconnection to a standby without the data.

**Cost:** The three tests of reference columns bound the requests' payload by 400 bytes, and no longer the framing. `TransferTest` does that.
