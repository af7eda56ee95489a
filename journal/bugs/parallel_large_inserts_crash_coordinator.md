# Parallel large INSERTs ended a coordinator

**Found by:** testing of clients, which also found `parallel_parse_messages_crash_coordinator`, `parallel_scripts_crash_coordinator`, `short_dense_inserts_crash_coordinator` and `one_dense_insert_crashes_coordinator`.

**Symptom:** 30 connections each sent an `INSERT` of 6.2 MB, or 40 prepared one of 1 MB, and a coordinator of 512 MiB exited with `OutOfMemoryError`.

**Cause:** Large statements were parsed one at a time, but each waiting session already held its message as bytes and as text. Statements just below 1 MiB had no limit at all, and every token had a string of its own.

**Fix:** A message of over 16 KiB counts against its user's share of `SessionMemory` before its body is read, and so do the parsed statements and values of a text of over 4 KiB. One that does not fit is skipped, and its statement fails with 53200, unless it is [a large `INSERT`](waiting_insert_blocks_other_inserts.md). Few long texts are parsed at a time, and short tokens share their strings. A few statements of 8 MB with one-digit values still ended the coordinator, since one took 450 MiB: its tokens are now packed, and its short values shared.

**What failed on the way:** The first fix let a message wait in its socket, and held a permit while an `INSERT` ran. A tester showed that clients which stall inside a message (`stalled_sender_blocks_other_sessions`), or an `INSERT` that waits for an offline site (`waiting_insert_blocks_other_inserts`), then blocked all users past their timeouts, and that a cancelled statement committed later. It was replaced: no session waits for memory that a client or a site holds. Refusing alone still crashed, since five waiting messages and one parser's tokens exceeded the heap. So did 300 statements just below 64 KiB, from which values were counted at first.

**Cost:** With a heap of 512 MiB, a user has room for about three prepared statements of 1 MB of values. A client that stalls inside a message keeps three times its length of its own user's share.

**Test:** `SessionMemoryTest.simultaneousLargeInsertsDoNotExhaustTheHeap`, `insertOfManyShortValuesFitsTheHeap` and `valuesOfAShortInsertCountAgainstItsUser` failed without their fixes. The reproductions of these finds pass.
