# Executions of a query with random() returned the same rows

**Found by:** testing of clients and testing of the core.

**Symptom:** Within one snapshot version, every execution of `SELECT random()` gave the same value.

**Cause:** The leader let an identical query join a running or finished attempt without checking whether the query is
deterministic.

**Fix:** A query that calls `random()` gets its own attempt. Its fragments are still shared, and so are queries that
call `snapshot_version()`.

**What failed on the way:** nothing.

**Cost:** Each such query runs its residual.

**Test:** `VolatileQueryTest`.
