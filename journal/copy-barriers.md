# Ordering a copy after the commits that its rows may name

## Problem

A site that copies its source loses the `min_version` of the copied writes. With a faster clock elsewhere, a snapshot [had a sale without its product](bugs/new_copy_ignores_min_version.md). A lost `min_version` can only name a commit from before the copy, so it suffices to include all of those.

## Options

| Option | Result |
| --- | --- |
| The site picks a high version | Only an hour ahead is safe. |
| Hubs compare the copy's age with that of the confirmations | Built first. After a restart, ages rest on wall clocks, and unreachable sites were exempt. |
| Each hub records which copies its sites' confirmations follow | Not built. Every part would carry up to one entry for each site, and standbys and reference copies would need the records too. |
| One logged maximum over all sites' replies | Not built. The round waits for the slowest site, and a site that replies hours later raises the maximum for all, which hides other offline sites' retained data. |
| A logged barrier, and an unreadable range of versions for each site | Chosen. No site waits for another, and a query that is above all ranges costs two comparisons. |

A hub does not read a copy until its barrier is logged. That removed every field about copies from the parts and replies: the leader knows all copies that a result can contain. The rule depends only on the site and the version, so it also holds across the queries of one transaction.

A first sketch logged the leader's whole state on each change, about 300 kB with 3,000 sites. Two idempotent commands are smaller, and need no term check, since a deposed leader's facts are true as well.

## Costs and remainders

- A barrier costs one small request to each site, at most once a second. That was not measured at scale.
- A site that was offline at a barrier is unreadable from there up to its latest commit at its return. If a second site failed in between, queries on both wait for the second. The commit times could narrow the range, but after a reboot they rest on the wall clock.
- Copies that an earlier release has served have no id and get no barrier. Otherwise a store that is offline during the upgrade could not be read together with any PostgreSQL site. One that no hub has read [gets an id](bugs/copy_during_upgrade_has_no_barrier.md).
- A site that has copied [returns no version](bugs/unread_copy_breaks_transitive_order.md) until it knows its barrier.
- The hubs [store the order too](bugs/lost_query_log_hides_offline_site.md), so each change is sent whole to every hub.
