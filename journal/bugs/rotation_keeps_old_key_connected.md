# A key of the retired authority kept its connection

**Found by:** testing of the documented claims.

**Symptom:** 40 s after `finish`, a site with the old key still served commits.

**Cause:** TLS checks a peer only at the handshake.

**Fix:** `TrustMonitor` validates the peers of open connections again when `ca.pem` changes.

**What failed on the way:** nothing.

**Cost:** At `finish`, the connections between nodes that predate `issue` close once, and reconnect.

**Test:** `RpcTest.connectionEndsWhenThePeersAuthorityIsNoLongerTrusted`.
