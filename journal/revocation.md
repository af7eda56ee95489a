# Permanent revocation

## The problem

The users were one list with a version, and a revocation was only the difference between two lists. After a restore, the leader compared its list with the sites' newer ones to guess what had been revoked. Any new version hid that evidence. Five fixes in a row moved the fault: the last one left [a revoked token valid](bugs/granting_site_voids_offline_revocation.md) after `cluster apply`. A site's local lockout ended at the next version for the same reason.

## Options

| Option | Verdict |
| --- | --- |
| Withhold new versions until every site has reported | Rejected. Some site is nearly always offline. |
| Each site remembers the tokens that it saw disappear | Built earlier, and discarded. A user that was added again with its token stayed locked out. A restored list also lacks users that nobody removed. |
| A lease for offline sites | Rejected. It stops honest tills. |
| A set of revoked digests that only grows, and a refusal to define them again | Chosen. A union needs no order, so versions, clocks and restores do not affect it. |

The coordinator that changes the users computes the new entries, and the command carries them. Deriving them in the state machine would have revoked, during a replay of an earlier release's log, tokens that were removed and added again.

## Privileges

Revoking secrets alone would have lost something that the guessing did: a restore must not widen a user's narrowed privileges. Revoking the digest of the old privileges fails twice. They could never be granted again, and a backup from before an earlier widening would be missed. Each user therefore has a grant, named by the version at which it last lost a right, and the next loss revokes that grant. A restored user with a revoked grant is removed, since no site knows its whole current definition.

Two gaps remain, both only after a restore. A secret or grant that was created after the backup is unknown to the restored log, so omitting it records no revocation; the higher version still removes it from every node. And nodes that are set up again from `node.json` have grant 0 for everybody, so a user that was ever narrowed is removed until the users are applied again.

## Trust and size

A site returns only a document that a hub has signed for it. Its local lockouts are in no such document, and never leave it; otherwise one store could revoke every operator. Sites never grant anything: the first operator no longer takes its token from a site.

An entry has a 128-bit digest, about 75 bytes as JSON, and a removal adds three. One rotation of 3,000 tills adds 450 kB at each coordinator and hub, so a site gets only the entries of analysts, operators and its own sources. A connection compares a version and a fingerprint in one call, where it took two. A change sends the signed view once, where it sent an unsigned copy too.

## Auditing an offline site's commits

| Option | Verdict |
| --- | --- |
| The user in each commit record | Rejected. It changes the stored format, and the history expires after 12 hours, while an outage can be longer. |
| Count the commits since the last hub disconnected | Rejected. It needs no clock, but misses a site whose hub is cut off from the coordinators, or was restored. |
| A file of each token's commit versions, in which old ranges merge | Chosen. It stays below 1 MiB for 50,000 commits, and overstates a count by at most 1/64. |

The count compares the site's commit versions with the coordinator's clock. The event is therefore also recorded when the count is 0, with the last commit's version.
