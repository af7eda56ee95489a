# A dropped name returns only after every site has applied its drop

## Problem

Writers send names. A site that was offline while `amount` was dropped and added again kept accepting `amount`, and then
had to decide which commits meant the new column. Four open bugs came from that decision, such as
[late_commits_follow_site_clock](bugs/late_commits_follow_site_clock.md), which has two runs with the same evidence and opposite right results.

## Options

| Option | Result |
| --- | --- |
| Date the drop by wall clocks, then by the hubs' monotonic clocks | Built and patched several times. Five tests of lost or changed commits stayed expected to fail. Deleted. |
| Column ids | Not built. `amount#2` already is one, but writers do not send it. |
| Never reuse a name | Not built. A drop and an addition are the only way to narrow a type or change a key. |
| Refuse the addition until every site has reported the drop | Chosen. |

## Design

- A site's handshake reply has the catalog version of its tables, which is durable with the migration. Every schema change causes a new handshake, so there is no steady traffic.
- Hubs keep it in their high-water marks. An old mark has 0, which is behind every drop.
- The coordinator asks the hubs only for a change that reuses a name. It takes each site's newest incarnation, and polls for 3 s, since the report follows the migration by a round trip.
- A drop by a release that did not record it counts as made in the current version.
- A site can still span both changes: it was restored, or an earlier release reused the name. It exports the table's rows, stores a fence, and then migrates. A crash between the steps repeats them. An export is never overwritten.

Fencing first and exporting at `accept` was considered. It leaves the tables on another catalog than the node, and `mode=import` would need its own export.

## Cost

Each site must connect once between the two changes. A restored site is fenced even if all its commits preceded the drop, since nothing shows that.
