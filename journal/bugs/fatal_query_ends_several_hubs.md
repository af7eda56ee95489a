# A query that ends a hub ends three to six of them

**Found by:** the simulation of `CrashSuspects`.

**Symptom:** A query that ends its hub's process runs again, and ends two to five more before it fails with 54000.

**Cause:** To the leader, such a crash looks like a machine's failure during a harmless query.

**Fix:** None; the bug is open. No retry rule can fix it: both cases give the leader the same messages, and the harmless query is promised an answer, also after several crashes. Only a process for each query would confine the crash.

**What failed on the way:** A process for each query was not tried. It would copy the retained data that queries share.

**Cost:** None.

**Test:** `CrashSuspectsTest.fatalQueryEndsOnlyOneHub` is expected to fail.
