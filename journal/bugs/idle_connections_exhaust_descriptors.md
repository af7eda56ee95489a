# Idle HTTP connections blocked a node

**Found by:** a review of the HTTP server, confirmed on a cluster.

**Symptom:** With a limit of 20,000 open files, 19,900 idle connections without a token stopped a coordinator from accepting any client or opening any file. Its heap of 512 MiB sufficed, also with TLS.

**Cause:** The server accepted any number of connections, and kept an idle one for 30 minutes.

**Fix:** `ConnectionLimit` bounds them by the limit on open files and by the heap. A new connection closes the one that has been idle longest. One with an authorized request in progress stays open.

The PostgreSQL port and the ports between nodes have no such eviction, so the bug stays open there. With a limit of 1,024 open files, 1,300 idle connections there block the node until their handshakes time out. Eviction was not tried there: during a mass reconnection it would close legitimate handshakes, and first those of the slowest links. Nor would the same bound on each port suffice, since two ports would then exceed the limit. All ports need one shared bound.

**What failed on the way:** Nothing.

**Cost:** A node holds at most three quarters of its limit on open files in HTTP connections, and 32 for each MiB of heap.

**Test:** `HttpServerTest.closesTheLongestIdleConnectionAtTheLimit`. `DescriptorLimitTest.connectionsWithoutHandshakeLeaveDescriptorsForFiles` is expected to fail. It runs the server of a port between nodes with a limit of 256 open files, and counts its descriptors from outside. A server that ends is not the expected failure.

**A second symptom, with an unknown cause:** In two runs of the whole suite, the test's last connection was never closed. In the second, the server had free descriptors at every poll for 90 s.
The same server showed no such state in 111 short runs outside the suite, and the kernel had counted no overflow of a listen queue. A class that fails to load at the limit is a guess.
The test accepts this outcome as an expected failure too.

By reading, `CpuStarvation`'s sampler also ends if it cannot list the process's threads at the limit. Its clock then stands still, so a stalled disk would go undetected until a restart. This was not tried.
