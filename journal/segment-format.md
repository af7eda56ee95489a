# The segment format

**Problem.** A hub stores 344 million sales rows, and as many again as a standby. The link codec takes about 2 bytes a row
but a microsecond to decode, which is minutes for a standby that takes over. The target was 6 bytes a row and a few
nanoseconds a value.

| Option | Bits a sales row | Verdict |
| --- | --- | --- |
| Byte planes with zstd, and runs for the receipt's columns | 53, estimated | Over the target |
| Also one common value and its exceptions | 50, estimated | Over the target |
| Also the usual value for each product, and its exceptions | **42.5, measured**; the estimate was 41.6 | **Chosen.** Decoding is one gather. |
| Prediction from product and quantity | 37, estimated | Not built: a hash probe for each value, and two parent columns to decode |
| Scanning the mapped pages in place | | Not built: every scan would decompress and checksum again. |

Decoding and dictionary coding are 19% of the samples of a burst on empty caches. The decoded columns of 347 million sales
rows and the smaller tables took 5.2 GB of heap.

**The sort order.** Runs and distinct counts need a receipt's lines together. We first wanted to find that column from the
data alone. By calculation, with only the receipt, the product and an amount, sorting a large store by product saves as many
bits as sorting it by receipt. So the writer takes the start of the primary key, and searches only without it.

In the final format, the generated `sales` takes 5.3 bytes a row without `line_number`.
