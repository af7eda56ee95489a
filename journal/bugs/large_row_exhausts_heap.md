# Reading one large row ended a coordinator

**Found by:** testing of clients.

**Symptom:** Four readers of a row of 96 MB caused `OutOfMemoryError`.

**Cause:** A row had no limit, and readers reserved no memory.

**Fix:** A result row has at most 20 Mi characters. A page of over 4 MiB is decoded only under a `PageReservation`, of which all readers share a third of the heap.

**What failed on the way:** nothing.

**Cost:** A larger row gets 54000. A reader that waits 20 s for memory gets 53000.

**Test:** `EncodedResultTest` and `PageReservationTest`.
