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

[The cost of a row](row-cost.md) has the size of the cache, and its index.

**The sort order.** Runs and distinct counts need a receipt's lines together. We first wanted to find that column from the
data alone. By calculation, with only the receipt, the product and an amount, sorting a large store by product saves as many
bits as sorting it by receipt. So the writer takes the start of the primary key, and searches only without it.

In the final format, the generated `sales` takes 5.3 bytes a row without `line_number`.

## Version 2: pages that can be read in part

**Problem.** A site with a billion rows and a 1 GiB heap cannot cache decoded columns, so it pays for decoding in every scan.
Moving one product decoded every page of the table. An index of row numbers would not have helped: the mean product has 4
rows in a block of 150,000, and a page of version 1 can only be decoded whole.

| Option | Verdict |
| --- | --- |
| zstd on groups of 2,048 values | Not built: about 5 µs for each value that is read, by estimate. |
| A second copy, sorted by product | Not built: about 8 more bytes a row, since the receipt's columns lose their runs. |
| Pages in the layout of the heap | Not built: 15 bytes a row. |
| An index of rows | Not built: 16 bits a row, by calculation. |
| **Bit-packed groups of 256, bitmaps with ranks, a checksum for each KiB, and an index of zones of 1,024 rows** | Chosen |

87 million sales rows in blocks of 150,000, on one thread, in single runs:

| | Version 1 | Version 2 |
| --- | --- | --- |
| Bits a row, with the index | 42.5 | 62.5 |
| Decoding the product, and coding it, ns a row | 9.9 | 2.7 |
| Decoding the quantity | 5.3 | 1.5 |
| Decoding an amount that the product predicts | 12.0 | 4.6 |
| Five columns of a random product's rows | 3.2 s, as the sum of their decoding | 21 to 32 ms |
| The same for all lines of their receipts | The same | 67 to 109 ms |
| Decoding and writing a row, ns | 379 | 415 |

The cost is 47% more disk and standby traffic for columns. Site links have their own codec, and are unaffected. A supplier's
rows are too many for the index to gain, so a scan decodes the product, and then only the accepted rows of the other columns.
ee364944 is the last commit that writes version 1.

## Selective reads

| A filter on | Reads |
| --- | --- |
| A range, such as of timestamps | The blocks whose least and greatest values overlap it |
| Values of the cluster column | Their rows, by binary search |
| A few values of a column that is stored once for each cluster, such as a customer | One value for each cluster, and then the rows of the matches |
| A few values of the identifier | The zones of 1,024 rows that the block's inverted index lists for them |
| A few codes of a cached column, such as a category's products | Their rows, from an index on the heap. It is built once it would have saved its cost, and takes about 3 bytes a row. |
| Anything else that few rows pass | The filter's columns, and then only those rows of the columns that are not cached |
