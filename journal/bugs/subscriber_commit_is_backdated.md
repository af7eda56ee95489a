# A subscriber's commit got the time of its publisher

**Found by:** testing of the connectors.

**Symptom:** The followed database was a logical subscriber that lagged. A past version had a delete that it committed only later.

**Cause:** For a transaction with a replication origin, the stream has the time at the origin instead of the local one.

**Fix:** Such a transaction counts from the time at which the server sent it. If that is over 6 s after the stream's last local commit, the site is behind, and merges it up to the next heartbeat.

**What failed on the way:** Merging every such transaction would have left two busy subscribers without a common version.

**Cost:** The version can be late by the time that decoding takes, which is at most those 6 s.

**Test:** `SourceMaintenanceTest.ignoresTheCommitTimeAtATransactionsOrigin` fails without the fix.
