# Slow HTTP readers exhausted a coordinator's direct memory

**Found by:** stress testing.

**Symptom:** About 500 clients that stopped reading a page of 1 MiB made every connection of a coordinator fail, also those to the hubs.

**Cause:** Netty copied each whole response to direct memory until its client had read it, and nothing bounded the sum.

**Fix:** `ResponseWriter` sends 64 KiB at a time. `ResponseBudget` counts the bodies against a quarter of the heap, on every node and route. When that is full, it closes stalled connections,
then those of a user who holds over twice as much as the requester, and otherwise answers a `GET` with 429.
Spilling the bodies to files would refuse nobody, but moves the same unbounded sum to the disk and the file descriptors. Refusing alone would let one user's stalled clients exclude all others.

**What failed on the way:** nothing.

**Cost:** One write for each 64 KiB. While the budget is full, a slow client can lose its connection, and must request the page again.

**Test:** `HttpServerTest.unreadResponsesTakeLittleDirectMemoryAndYieldToAnotherUser` and `ResponseBudgetTest`.
