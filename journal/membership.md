# Membership

## The problem

Every node read the topology from its own `node.json`. Adding a store meant rewriting and restarting every coordinator and
hub. During that restart two leaders could answer the same version over different sets of sites, so a version did not
identify a snapshot.

## The design

- The query log holds one `Membership`: the topology, and a list of sets of sites, each with its first snapshot version.
- The state machine remembers the highest version that has been answered. A new set starts just above it.
- An outcome commits only under the membership that it was computed with. On a change the leader replaces its scheduler
  and runs the active queries again, by the path that a new leader takes.
- Only the scheduler decides which sites a query reads. Hubs, sites and Raft use a `LiveTopology`, which only says whom to
  dial and accept. It can be late without making an answer wrong, so it needs no protocol beyond "the higher version wins".
- The leader finishes a change in the background: it counts a site once a hub has completed a handshake with it, and moves
  the Raft configuration one voter at a time. A command that dies halfway leaves nothing to clean up.

## Options that were considered and not built

| Option | Why not |
| --- | --- |
| Start a set of sites at the current time | A fast clock or a `min_version` may already have produced an answer above it, and a wrong clock at the moment of the change would push all later versions ahead. The highest answered version needs no clock. |
| Change the running scheduler | The monitor, resolver, result reuse and placement would each need a rule for attempts in flight. A restart has one rule. It costs a cold planner and the window history. |
| Count a site as soon as it is in the topology | Every chain-wide query would wait for its initial copy. |
| Keep a removed site readable for older versions | Hubs would have to keep trusting its certificate, and the planner would have to place sites outside the topology. An explicit 72000 is exact too. |
| Start a joining coordinator with an empty Raft group | It needs a new start mode. A joiner is the same as a coordinator that has lost its disk, so `cluster apply` creates its bootstrap marker, and the recovery gate keeps two joiners from electing each other. |
| Recompute every site's order of hubs | Orders rotate by position, so removing one site would move every later site to another primary. Sites keep their hubs instead, and a new primary gets the old one as its standby. |

The Raft configuration is always a subset of the published coordinators. So an addition is published first, and a removed
coordinator stays listed as leaving until it no longer votes. A coordinator adopts topologies from its own log only after
it has caught up: an old entry would disconnect it from the current leader.

## What testing found

- `cluster up` waited for ever on a fenced site. A fixed timeout would break large imports, so it now fails after 30 s
  without a new reason, and never while a node imports or copies.
- The first `cluster apply` issued every certificate again, as `configure` did. A node reads its key and certificate
  for each new peer, which is exactly when they were being rewritten. This was found by reading, and certificates are now kept.
- A site 2 that ran with the certificate of site 1 was taken for site 1, as intended. Only site 1's high-water mark stopped
  it from serving its rows under that id. A node now checks its certificate's name when it starts.
- Ratis closes a leader that commits its own removal, and the node's supervisor reported that as a disk error and restarted it.
- Removing hubs one after the other dropped both copies of a result. The change is now refused until they expire.

## Measurements

One run of real processes: 3 coordinators, 2 hubs and 3 stores at the start, with `snapshot.interval_ms=500`, 6 clients and
a writer at each store. The JVMs ran with C1 only on 4 shared cores, at a load average of about 210 on 32 cores, so the times are
upper bounds. The driver was a throwaway script; `MembershipIT` checks the same rule without writers or killed nodes.

The sequence: kill site 3, add site 4, remove site 3, add it again, add a hub, remove a hub, kill a follower, add a
coordinator, restart the follower, remove the leader, delete the new coordinator's disk and restart it, kill and remove a
follower, restart the cluster.

| Figure | Value |
| --- | --- |
| Answers equal to the commits of exactly the member sites at their version | 1,446 of 1,446, with 1,510 commits |
| Wait: median / 99th percentile / maximum | 0.46 s / 5.8 s / 10.2 s |
| Command time for an addition, with the start of two JVMs | 19 to 32 s |
| Command time for a removal | 3 to 11 s |

In that run, after site 4 joined while site 3 was down, all clients waited 10 s, until site 3 was removed, instead of
falling back to an older version. `bench/overload/site_addition.py` reproduces such waits with 200 covered queries.

| Planner | Queries that wait for the stopped site after the addition |
| --- | --- |
| Prices what a cover lacks of an offline site prohibitively, and counts no date that is in flight | 23 of 200 |
| Also counts a date that is in flight if the hubs report it for the offline site | 0 of 200 |

The first query's transfer from the new site marked its cover's dates as in flight for all sites. Later queries then saw
no usable cover, and chose a new one. Each row is one run.

## The recovery gate

The gate computed its majority from the topology, which also lists joining and leaving coordinators. With four listed and
three voting, it accepted one voter and the leaving node, and missed an entry that only the other voter held. Peers now
report their Raft configurations, and the reports must intersect every majority of each. Using only the newest reported
configuration would trust a lagging peer. This was found by reading, and `RecoveryGateTest` holds it.

## Result repair after a restart

| Option | Outcome |
| --- | --- |
| Store each page's other hub | Needs a new file format, and a write after each repair. |
| Ask the other hubs once, after the start | Chosen. It uses the existing `find_missing_pages` call. |

A repaired copy gets a whole retention, so hubs that restart often would renew a result for ever. A result's id now ends
in its time, and repair stops at twice the retention.

## Known gaps

- A removed node's certificate stays valid, and is refused only by name. If the name returns, so does the old certificate.
- Users, settings and the schema are not part of the membership.
