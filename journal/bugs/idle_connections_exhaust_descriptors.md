# Idle connections blocked a node

**Found by:** a review of the HTTP server, confirmed on a cluster.

**Symptom:** With a limit of 20,000 open files, 19,900 idle connections without a token stopped a coordinator from accepting any client or opening any file. Its heap of 512 MiB sufficed, also with TLS.

**Cause:** The server accepted any number of connections, and kept an idle one for 30 minutes.

**Fix:** One `ConnectionLimit` counts the accepted connections of all ports of a process. At the limit, a new connection closes the oldest unauthenticated one of the port that has the most, so a flood on one port closes no handshake on another. An HTTP connection counts as unauthenticated between authorized requests. A listener accepts nothing until the evicted descriptor is free. `postgres.max_connections` counts only authenticated sessions; idle sockets had used it up.

Reaching the limit also did lasting damage. `CpuStarvation.readThreadTimes` threw, which ended the sampler, so the clock for timeouts stood still. It now keeps its previous readings. Periodic tasks that caught only checked exceptions ended in the same way, and now run through `PeriodicTasks`.

**What failed on the way:** The first fix covered only HTTP: with a limit of 1,024 open files, 1,300 idle connections on another port still blocked the node. Eviction had been avoided there for fear of closing legitimate handshakes in a mass reconnection, but 3,000 sites are far below the bound. Rarely, the unfixed server kept an idle connection open for 90 s after its descriptors were free again; the cause of that was not isolated.

**Cost:** A node accepts at most three quarters of the descriptors that are free at its start, and 32 connections for each MiB of heap. A flood on a port can evict a legitimate handshake on that same port.

**Test:** `DescriptorLimitTest` floods two ports of a process that may open 256 files. `ConnectionLimitTest`, `PostgresConnectionLimitTest`, `HttpServerTest.closesTheLongestIdleConnectionAtTheLimit`, `CpuStarvationTest.unreadableThreadTimesKeepTheirPreviousValues` and `PeriodicTasksTest` cover the parts.
