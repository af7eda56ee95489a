# A grouping of 21 million rows ended hubs of 512 MiB

**Found by:** the reproduction of [bulk_correction_crashes_hubs](bulk_correction_crashes_hubs.md) with ten times its rows.

**Symptom:** `SELECT DISTINCT` of all columns of twelve stores ended both hubs with `OutOfMemoryError`. If it did not, 40 corrections at each store during four dashboards did.

**Causes and fixes**, from heap dumps:

| What the heap held | Fix |
| --- | --- |
| Blocks of up to 400,000 rows that 16 workers decoded from transfers, or partitioned | `TransferDecoding` and the partitioner each limit their decoded rows to a share of the heap. An aggregate whose merge would exceed an eighth of the pool is fetched whole. |
| 140 MiB of one block's groups for each worker, and 80 MiB of blocks that DuckDB was reading | By default, a hub has at most one worker for each 128 MiB of heap. |
| 195 MiB of DuckDB's output in twelve statements, whose buffers grew eightfold past a full batch | A buffer stops at its batch's rows, and a batch of many columns ends at 16 MiB. |
| Over 50 MiB of codec models of waiting column transfers | A transfer reserves its models before it decodes. Those that no query awaits have their own queue, since they pause during a burst. |
| Payloads that waited for their decoding | They count as downloads until then. The pool always grants a first download, so counting them without a purpose had bounded nothing. |
| The chunks of fragments and preaggregations | `ResultMemory` reserves them as they grow. An evaluation that does not fit discards them, waits for memory, and runs once more. |
| Chunks beyond the heap, from 600 MB of texts in a distinct count or a self-join | `ChunkBudget` gives the chunks of all running steps five eighths of the heap, counted in the collector's regions. A step beyond that fails with 54000. A large one that exceeds it only with others fails with 53200, and the leader repeats it a few times. |

The reproduction now passes, with 16 processors and a heap of 512 MiB at each hub. Its dashboards timed out while the corrections ran, and the last query took 50 s:
the 16 nodes shared six cores at a load average of 200, and the hubs' workers were idle while they waited for the sites.

Twelve heavy queries at once, on 600 MB of distinct texts, still ended a hub, until [large transfers and segments left the heap](large_grouping_crashes_hubs.md).

**What failed on the way:** Limiting only the partitioner moved the failure to the transfers. Fewer workers alone (0f24a37c) ended a hub sooner, after 8 to 14 corrections instead of 38 to 40, because more transfers then waited with their models.
A worker cannot wait for a fragment's memory, since the holder's other tasks may be queued behind it. A second attempt first reserved the whole of a small pool, which serialized all scans, and now takes half.
Counting the chunks' lengths failed at five eighths and at half of the heap: 255 MiB of them took another 171 in partly used regions. A limit for each step was not enough either: one side of a join was partitioned while the other was evaluated, each with the pool's first reservation of its purpose.
Then a hub that had taken over the other's sites held the first group's chunks, uncounted, while it evaluated the second.

**Cost:** A hub with a heap below 2 GiB can have fewer workers than cores. A large fragment can be computed twice. Chunks still cannot spill, so a small hub refuses a query that a spill would answer, and a large query can fail for another's chunks.

**Test:** `ResultMemoryTest`, `TransferDecodingTest`, `ChunkIoTest.aBatchOfManyColumnsHasFewerRows` and `HubExecutorTest.refusesAnInputThatExceedsTheHeapWithoutReadingIt` each failed without their fix.
`ChunkBudgetTest`, `HubStoreSettingsTest`, `BulkChangeTest.anAggregateThatIsTooLargeToMergeIsFetchedWhole` and `HubExecutorTest.partitioningWaitsWhileOtherDecodedRowsFillItsLimit` cover the rest, except that no test has the partitioner or a takeover count its chunks.
