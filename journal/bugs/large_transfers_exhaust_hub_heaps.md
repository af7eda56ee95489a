# A grouping of 21 million rows ended hubs of 512 MiB

**Found by:** the reproduction of [bulk_correction_crashes_hubs](bulk_correction_crashes_hubs.md) with ten times its rows.

**Symptom:** `SELECT DISTINCT` of all columns of twelve stores ended both hubs with `OutOfMemoryError`, before any correction.

**Cause:** Each of 16 workers decoded a block of up to 400,000 rows, to build a segment from a transfer or to partition a partial result. Nothing counted these rows.

**Fix:** Partial. `TransferDecoding` and the partitioner each limit their decoded rows to a share of the heap. The pool counts a partial result while it is partitioned, and a transfer until it is decoded. A diff is encoded chunk by chunk, and its merge counts the rows of its aggregate. An aggregate whose merge would exceed an eighth of the pool is fetched whole.

**What failed on the way:** Limiting only the partitioner moved the failure to the transfers. Limiting those let their payloads and models pile up uncounted, and a heap dump then showed the batches of 16 DuckDB scans.
One worker for each 128 MiB of heap (0f24a37c) was undone. With it the hub ended after 8 to 14 corrections, and without it after 38 to 40, or once in the query.
The compressed chunks of fragments that are being computed are still limited only for each fragment, by `hub.max_fragment_mib`.

It stays open. The query now usually succeeds, but with 40 corrections at each store during four dashboards, a hub of 512 MiB still ends. The last heap dump had over 50 MiB of
codec models of waiting column transfers, and 80 MiB of blocks that DuckDB scans were reading. Fewer concurrent column transfers and smaller blocks for those scans have not been tried. No test shows this part.

**Cost:** A hub with little heap for each worker decodes large transfers on fewer workers.

**Test:** `TransferDecodingTest`, `BulkChangeTest.anAggregateThatIsTooLargeToMergeIsFetchedWhole` and `HubExecutorTest.partitioningWaitsWhileOtherDecodedRowsFillItsLimit`.
