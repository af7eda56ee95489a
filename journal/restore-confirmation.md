# Confirming a restore

## Problem

Restored coordinators started by themselves, and rebuilt the membership from lists that hubs had signed for the sites. While any site is offline, no list is known to be the latest, so each rule either omitted a member or counted a removed site. Six bugs stayed open. Older records in [bugs/](bugs/) that name `LostSites` or `SiteListRelay` describe that design.

## Options

| Option | Result |
| --- | --- |
| More rules for the lists | Failed twice with silently partial answers. Each change sent every site about 100 bytes for each site: 900 MB in all at 3,000 sites. |
| Distrust a disk after every reboot | Not built. One coordinator down and another rebooted would need an operator. |
| Suspend, and let the operator state the nodes and users | Chosen. Each change sends every site one signed id. |

## Design

The log holds an epoch and a random nonce for each change of the nodes or the schema (`RestoreState`). Hubs and sites store the latest one. Theirs is replaced only after the leader has found it in the log. A report is checked when it is applied, so it needs no barrier, and a late report does not undo a confirmation.

An epoch's version follows the clock, so that restoring one backup twice does not repeat it, and it supersedes changes that only offline sites have. Ordinary changes add 1.

A confirmation counts joining sites at once, since they may have joined after the backup. `POST /v1/recovery` remains for a lost log beside an intact hub, whose topology is current.

## Wrong guesses

- The Raft term looked like a free change id. Coordinators that are set up again reuse term 1.
- The authority's signature was first in the request body. The server discards unauthenticated bodies, so the signed challenge is the bearer token.

## Cost

A restored or copied cluster needs one command, and all its coordinators. A schema change then waits until each site has connected once. No speed was measured.
