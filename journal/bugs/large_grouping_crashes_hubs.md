# A search for duplicate texts ended both hubs

**Found by:** testing of [the hubs' memory limits](large_transfers_exhaust_hub_heaps.md).

**Symptom:** Two stores have 110,000 random texts of 2,000 characters each, and two hubs have 512 MiB. A `count(DISTINCT note)` or a `GROUP BY note` ended both hubs with `OutOfMemoryError`.

**Cause:** The heap dumps had no chunks of a result at all. One store's aggregate of 142 MiB was on the heap several times, outside every budget.

| Holder | MiB | Fix |
| --- | --- | --- |
| A download, and then its chunks | 142 each | Above a sixteenth of the heap, `SpillBuffer` holds it in a file, and one chunk is copied at a time. |
| The pages of its segment, and then the segment | 142 each | The same. |
| The message that copies the segment to the standby | 142 at the sender, 284 at the receiver | A segment above 8 MiB is copied in parts. |
| Jackson's cached serializer, which keeps the attributes of its first call, and so that message | 142, for good | `MessageCodec` empties the attribute. |
| Copies of one block's text | 23 each | A block ends once its text exceeds 1/64 of the heap. |

The two queries now get 54000, as documented. A dozen at once on 100 MB each all get their answers, and a dozen on up to 330 MB each get an answer or 54000.

**What failed on the way:** One budget for the chunks of all steps, which was built without a heap dump. Counting the transfers in it was rejected, since it would refuse queries whose results fit.
The first version failed every spilled transfer on a full disk (`full_hub_disk_fails_large_transfer`). Up to a quarter of the heap, the bytes now move back to the heap.

**Cost:** A transfer above a sixteenth of the heap is written up to three more times, and one above a quarter fails with 53100 on a full disk. Its files take disk space until a garbage collection.
A hub below 1 GiB has smaller blocks of long texts. The chunks of results still cannot spill.

**Test:** `SegmentSpillTest`, `MessageCodecTest`, `TransferTest.largeDownloadStaysOutsideTheHeap` and `StandbyTest.segmentAboveThePageSizeIsCopiedInPartsToAFile` each failed without their fix.
