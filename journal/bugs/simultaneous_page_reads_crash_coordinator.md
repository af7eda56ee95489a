# Simultaneous reads of result pages ended a coordinator

**Found by:** testing of clients, once for each protocol (also as `simultaneous_postgres_answers_crash_coordinator`).

**Symptom:** 700 HTTP clients requested a page of 1 MiB at one moment, or 500 sessions got their answers together. A coordinator of 512 MiB exited with `OutOfMemoryError`, and one of 2 GiB did with 3,000 clients.

**Cause:** The budgets counted a page only once it had been fetched and decoded, and nothing bounded the pages in flight. The queries of one window finish together.

**Fix:** A result's handle has the size of its largest page. A reader reserves memory for it before the fetch, in a sixth of the heap, and waits its turn. It releases that before it waits for its client, and while a lost result is computed again. This replaces the reservation of large pages after their fetch.

**What failed on the way:** A fixed number of concurrent reads was rejected on paper: while a hub is paused, each read takes 250 ms, so a burst of tiny answers would queue. A guess from the row count misses a single wide value. The first fix kept the reservation of a result's largest page for all its pages, so one stalled client failed other users' large rows (`stalled_reader_of_one_large_row_fails_others`).

**Cost:** One integer in each logged outcome. Pages of up to 16 KiB reserve nothing. A result with one large row reserves that size during the fetch of each page, and its export reads none ahead.

**Test:** `PageReservationTest.fullPageWaitsUntilAnotherIsDecodedWhileTinyPagesPass` fails if ordinary pages reserve nothing, as before. Both reproductions pass, with every request answered.
