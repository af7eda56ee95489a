# connection_limit_closes_without_message

**Found by:** the fix of [idle_connections_exhaust_descriptors](idle_connections_exhaust_descriptors.md), as its remainder.

**Symptom:** Once authenticated clients had filled a node's limit on connections, it closed each new one without a message. That included health checks and other nodes.

**Cause:** A new connection was the only one that could be evicted, before its handshake.

**Fix:** Authenticated clients get seven eighths of the limit. A further one gets 429 over HTTP, and 53300 over the PostgreSQL protocol.

**What failed on the way:** Nothing. A flood of unauthenticated connections can still evict a handshake on its own port, since nothing tells the two apart before the handshake ends.

**Cost:** An eighth fewer clients at a given limit on open files.

**Test:** `HttpServerTest.refusesAClientWithAnErrorBeforeTheLimitIsReached` fails without the fix.
