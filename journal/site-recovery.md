# Lost disks and restores at a site

## Problem

A site without commits imported its files again after a lost disk, and compared row counts and hashes with a summary
beside its marker and at its hubs. The summary could not be compared after a change of columns, omitted tables with
commits, and was absent on a replacement machine. Each gap let a site serve other rows without an error. Separately, a
site that was restored together with its marker looked like one that had restarted.

## Imports

| Option | Result |
| --- | --- |
| Hash each column, to survive schema changes | Not built. It does nothing for a replacement machine that is offline. |
| Refuse a recovery until a hub has sent the catalog | Not built. An offline store could not sell. |
| Only the first import is automatic, and a recovery lists what it leaves out | Chosen. It needs no evidence, so it works offline. A site without commits now needs one request after a lost disk. |

A backup from before an added table would import that table a second time. The first plan compared catalog versions,
which the marker lacks, and which do not show a file that was refused and later corrected. Instead, that import logs an
empty commit, and the existing checks for lost commits cover it. The hubs' catalog version remains for one case: a
recovery under an outdated catalog, which supersedes all commits but has not accounted for the newer tables.

`accept` on a new data directory was a way around the accounting, since it kept the lenient first import. It now imports.

## Restores

| Evidence of a copy | Result |
| --- | --- |
| The inode number | ext4 reuses it after `rm` and `cp -a`. |
| The change time | `chown` and `chmod` change it, so an upgrade could look like a restore. |
| The boot id | Every reboot would need an operator. |
| The birth time, inside the marker | The marker is overwritten in place on each commit, and would need a new format. |
| The birth time, inside a stamp file | Chosen. It is written under a temporary name and renamed, so no power loss leaves a mismatch. |

`cp -a` over existing files keeps their birth times, so the stamp is replaced at each start and stop. A second stamp in
the data directory reveals a copy on a machine without a marker.

The first design let an intact hub confirm a restored embedded site. That was wrong: a hub knows only the commits that
reached it. Only the site's original marker or an operator can confirm it. A PostgreSQL site needs no stamp, since it
compares its position with its slot, and copies again if it is behind.

A block-level restore keeps birth times. Only a writer still knows its lost commit, hence `previous_commit_version`. A
refusal does not fence the site, or one till with a wrong number could stop a store.
