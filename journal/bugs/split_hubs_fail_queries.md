# A site stays with two hubs that no leader uses

**Found by:** testing of the core. The case of two hubs that are cut off from every coordinator was a known issue.

**Symptom:** With four hubs split into pairs, or two stalled disks, queries failed with 08006 for a site that could reach both live hubs.

**Cause:** `HubDialer` counted every connected hub, and only the leader knew which hubs are live.

**Fix:** A hub to which no heartbeat has assigned a site for 8 s tells its sites so. A site dials further hubs until one is in use, and leaves the surplus ones once they are idle.

**What failed on the way:** Nothing.

**Cost:** Such a site is unreadable for about 10 s. While there is no leader for longer than 8 s, a site connects to every hub in turn, which costs a handshake and its statistics for each.

**Test:** `TransferTest.aSiteDialsAThirdHubWhenNoLeaderUsesItsTwoHubs` fails without the fix, and `HubUseTrackerTest` covers the hub's decision. The reproduction passes on a cluster with both faults.
