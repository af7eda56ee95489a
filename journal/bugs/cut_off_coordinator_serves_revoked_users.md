# A cut-off coordinator served revoked users without a time limit

**Found by:** the project's own records (A10).

**Symptom:** A coordinator without a leader returned stored results and cursor rows, and accepted sign-ins, for as long as it was cut off.

**Cause:** Those requests read only the local replica.

**Fix:** A read barrier every 2 s renews a lease of 30 s. Without the lease, results, sign-ins and the history get 57P03. The lease counts from the start of its barrier, so a paused or lagging node loses it too.

**What failed on the way:** Nothing. The time without a known leader would not do, since a resumed node remembers its leader.

**Cost:** Stored results are unreadable from 30 s after the loss of the majority. The console cannot sign in then; `carpool status` still works.

**Test:** `CoordinatorLeaseTest` and `ReplicaLeaseTest`.
