# A clock that jumps ahead

## Problem

A site numbered each commit by its wall clock, and a version can never be lowered. One commit under a clock that was a day ahead
therefore stalled its store for a day, and every chain-wide answer with it.

## Options

| Option | Verdict |
| --- | --- |
| Refuse commits after a jump | Not built. Tills must sell, and the jump may be a correction. |
| Let versions follow the commit | Not built. Every other site would refuse them, or stay a day ahead for good. |
| Number the commits again after the correction | Not built. The writer has the old version, and hubs, the marker and the idempotency keys have stored it. It needs a new incarnation, after which the store crosses its link again. |
| **Estimate the cluster's time, and take it while the wall clock is far ahead** | Chosen. A version that is too low does no harm while it is above the closed ones. |

The estimate runs on the monotonic clock. It starts from the wall clock, is set by each hub's handshake, and is raised by each closed version.
So a true correction is followed at the next query, and a hub whose clock is behind does harm only until then. The hubs' clocks are not
polled, since a hub can share the site's machine. The commit times of a PostgreSQL source have the same bound.

## What remains

A site that *starts* with a clock far ahead, and reaches no hub within 5 s, still commits under it. Starting from its last version instead was
rejected: a site that was restored from yesterday's image has the same disk and clock, and would then commit below versions that it had closed.

A running site that is resumed from a memory image sees a jump when its clock is corrected. If it is also offline, it now keeps the image's time
until it connects, where before it did so only until the correction.
