# A waiting INSERT blocked others, and most parallel ones were refused

**Found by:** testing of [the limit on messages](parallel_large_inserts_crash_coordinator.md), together with `stalled_sender_blocks_other_sessions`.

**Symptom:** An `INSERT` of over 1 MiB whose subquery waited for an offline site blocked every other such `INSERT`, past its timeout and its cancellation. At 512 MiB, 25 of 30 parallel statements of 6 MB got 53200.

**Cause:** The permit that bounds the parsed values was held while the statement ran, and the wait for it was uninterruptible. A message waited on the heap, where its user's share holds five.

**Fix:** `LargeInserts` ends the wait at the timeout, a cancel request or a disconnect. A statement with a subquery counts against its user's memory, and runs without the permit.
A large message that does not fit that memory waits in a file (`MessageSpool`), so a client that stalls inside it holds nothing that others wait for.

**What failed on the way:** Waiting in the socket had let stalled clients block everyone. Releasing the permit after every parse was rejected: the values of one dense statement exceed a user's share, so it would always be refused.

**Cost:** The files take up to 512 MiB of a coordinator's disk, and with less than 1 GiB free the statement gets 53200 as before. The waiting statements start in no fixed order.
A list of constants keeps its permit while it writes its rows, waits for the leader, or has a hub report an invalid cast.

**Test:** `LargeInsertTest`, `SessionMemoryTest.stalledSendersDelayNoOtherSession` and `simultaneousLargeInsertsDoNotExhaustTheHeap`, which again requires all 40 statements to succeed, failed without the fix.
