# Parallel large INSERTs ended a coordinator

**Found by:** testing of clients.

**Symptom:** 30 connections each sent an `INSERT` of 6.2 MB, and a coordinator of 512 MiB exited with `OutOfMemoryError`.

**Cause:** Large statements were parsed one at a time, but each waiting session already held its message as bytes and as text. The parsed values of statements just below 1 MiB were not limited either.

**Fix:** A connection reserves the memory of any message over 16 KiB before it reads the body (`MessageMemory`), so a message that does not fit waits in its socket. The limit on running `INSERT`s counts their characters, from 64 KiB on.

**What failed on the way:** Counting 40 times its text for every message would also cover the parser, but would let only a few long queries of a burst wait for their window together.

**Cost:** A large message waits for those of other connections, also for a slow sender's. One user holds at most three quarters of the budget. This wait precedes the statement, so its timeout does not cover it.

**Test:** `SessionMemoryTest.simultaneousLargeInsertsDoNotExhaustTheHeap` fails without the fix, and `MessageMemoryTest` shows the users' shares. In the reproduction the coordinator survives and 20 statements succeed. Its script still exits with 1, since the other 10 get 54000 at the table's stated limit of 10 million rows.
