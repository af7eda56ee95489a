# Deleting equal rows took quadratic memory

**Found by:** testing of the sources.

**Symptom:** Deleting 30,000 equal rows of a table without a key took over 3 GiB, and 314,000 took 40 GB of the store's machine.

**Cause:** Each stored copy was joined with the list of all deletes of its row. The second attempt could then use three quarters of the machine.

**Fix:** The copies and the deletes are numbered separately, and joined by number. A replica's second attempt gets at most twice `site.memory_limit_mib`. After four memory errors at one position, the site makes a new copy.

**What failed on the way:** Nothing.

**Cost:** Each batch of deletes still numbers all stored copies of its rows.

**Test:** `ReplicaMemoryTest.deletesManyEqualRows` fails without the fix. The reproduction passes with ten times its rows, 300,000 equal ones, under the same heap: 5 s, and at most 474 MiB resident.
