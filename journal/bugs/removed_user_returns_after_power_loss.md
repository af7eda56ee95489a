# A removed user returned after a power loss

**Found by:** testing of durability.

**Symptom:** Nodes that had confirmed a removal accepted the user again after losing power.

**Cause:** The users file was renamed into place without an fsync of its directory.

**Fix:** `DurableFiles` synchronizes the directory after each replacement, and a node confirms only a version whose write has returned.

**What failed on the way:** nothing.

**Cost:** One more fsync for each change of a state file.

**Test:** `HttpServerTest.usersAreConfirmedOnlyOnceStoredAndADamagedFileAdmitsNobody` covers the order of write and confirmation. No test in the build cuts power.
