# Sites dialed a reused hub name at its old address

**Found by:** testing of operations.

**Symptom:** A hub was removed, and `cluster apply` later added one of that name at another address. Running sites never connected to it, so queries failed with 08006 once the other hub stopped.

**Cause:** A site prefers the address in its own `node.json`, which may be a proxy's, for any hub of that name.

**Fix:** It remembers the address that the cluster first gave for each hub, also across restarts. Once the cluster gives another, it dials that one.

**What failed on the way:** A site receives no topology before the first change, so a hub whose removal is that change counts by its configured address. A site that is offline from then until the addition still dials the old address. Dialing both addresses was rejected, since it would bypass a proxy.

**Cost:** A site that needs a proxy for the new hub needs a new `node.json`.

**Test:** `LiveTopologyTest`. `LiveTopologyTest.dialsTheNewAddressAfterMissingTheRemoval` is expected to fail.
