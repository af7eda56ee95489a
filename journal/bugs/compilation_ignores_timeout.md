# compilation_ignores_timeout

**Found by:** a tester, on a busy machine.

**Symptom:** A statement of 1,500 nested calls ran for 79 s, with a timeout of 25 s.

**Cause:** The timeout began when the query's log entry was applied. The compilation precedes that, had no limit, and could not be stopped. Merging nested subqueries takes time quadratic in the depth of an expression.

**Fix:** A compilation fails with 57014 at its query's timeout, but not before 10 s. The binder and the rewrites then stop. An admission of over 10 s is logged with the submission, and counts towards the timeout.

**What failed on the way:** A limit without the 10 s was rejected. The first compilation of a process took 4 s on a busy machine, and a simple query with a short timeout would have been refused instead of acknowledged.

**Cost:** A query can still take 10 s longer than its timeout, times the factor of CPU starvation. A cancel request does not end a compilation.

**Test:** `CompilerPoolTest.compilationFailsAtTheTimeoutOfItsQuery` and `compilerStopsInACancelledScope`.
