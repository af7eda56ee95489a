# A query's timeout started again when its leader restarted

**Found by:** testing of the documented claims.

**Symptom:** A query with `timeout_ms=45000` failed after 77 s, because its coordinator restarted after 25 s.

**Cause:** The timeout counted from the moment at which the process applied the query's log entry.

**Fix:** For the queries that a coordinator finds while it catches up at its start, the timeout counts from the
submission's wall-clock time. Each keeps at least 8 s, since that clock may be wrong. A running coordinator still uses
only its monotonic clock.

**What failed on the way:** nothing.

**Cost:** Queries that were pending through an outage longer than their timeout now get only 8 s after it.

**Test:** `RestartTimeoutTest`.
