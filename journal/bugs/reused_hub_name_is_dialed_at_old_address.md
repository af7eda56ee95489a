# Sites dialed a reused hub name at its old address

**Found by:** testing of operations.

**Symptom:** A hub was removed, and `cluster apply` later added one of that name at another address. Running sites never connected to it, so queries failed with 08006 once the other hub stopped.

**Cause:** A site prefers the address in its own `node.json`, which may be a proxy's, for any hub of that name.

**Fix:** It remembers the address that the cluster first gave for each hub, also across restarts. Once the cluster gives another, it dials that one.
A site that has missed the removal sees it in the hub's time of addition, which its topology and its `node.json` now have.

**What failed on the way:** A site receives no topology before the first change, so a hub whose removal is that change counts by its configured address. The first test of a missed removal had the same input as that of a proxy, so no fix could pass both. A repeated `cluster configure` then dropped the times, so a site bypassed its proxy for an added hub; it now keeps them. An earlier release wrote no times at all, with the same effect after an upgrade; the addresses in its stored topology now count as the first ones. Dialing both addresses was rejected, since it would bypass a proxy.

**Cost:** A site that needs a proxy for the new hub needs a new `node.json` from `cluster apply`. So does one that first starts on an earlier release's `node.json` with a proxy for an added hub, and one that already dialed an old address before the upgrade.

**Test:** `LiveTopologyTest`. `dialsTheNewAddressAfterMissingTheRemoval` fails without the times of addition, and `keepsTheProxyOfAnAddedHubInTheFilesOfAnEarlierRelease` without the stored addresses.
