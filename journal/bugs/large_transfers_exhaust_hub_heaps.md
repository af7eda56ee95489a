# A grouping of 21 million rows ended hubs of 512 MiB

**Found by:** the reproduction of [bulk_correction_crashes_hubs](bulk_correction_crashes_hubs.md) with ten times its rows.

**Symptom:** `SELECT DISTINCT` of all columns of twelve stores ended both hubs with `OutOfMemoryError`, before any correction.

**Cause:** Each of 16 workers decoded a block of up to 400,000 rows, to build a segment from a transfer or to partition a partial result. Nothing counted these rows.

**Fix:** `TransferDecoding` and the partitioner each limit their decoded rows to a share of the heap. The pool counts a partial result while it is partitioned, and a transfer until it is decoded. A diff is encoded chunk by chunk.

**What failed on the way:** Limiting only the partitioner moved the failure to the transfers. Limiting those let their payloads and models pile up uncounted.
The compressed chunks of fragments that are being computed are still limited only for each fragment, by `hub.max_fragment_mib`.

**Cost:** A hub with little heap for each worker decodes large transfers on fewer workers.

**Test:** `TransferDecodingTest` and `HubExecutorTest.partitioningWaitsWhileOtherDecodedRowsFillItsLimit`.
