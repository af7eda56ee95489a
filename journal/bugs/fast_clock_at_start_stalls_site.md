# A site that starts with a fast clock is stalled until that time

**Found by:** the project's own records, in [clock jumps](../clock-jumps.md).

**Symptom:** A site starts with its clock a day ahead, reaches no hub, and commits. After the clock's correction, that commit and all later ones are in no snapshot for a day.

**Cause:** A version is never lowered. At its start, the site cannot tell that clock from a correct one with a disk image of that age.

**Fix:** Partial. The site stores its [estimate of the cluster's time](../clock-jumps.md) as an offset from the monotonic clock, so a restart without a reboot keeps it. That costs one small file without an fsync. A site whose estimate was behind now keeps that too until it reaches a hub.

**What remains:** A reboot with such a clock, for which nothing was built. Once its own clock and a hub's agree that its unclosed commits are far ahead, the site could number them again in a new incarnation.
The rows, the idempotency keys, the marker and each writer's `previous_commit_version` have the old numbers, and the site's past versions would end.

**Test:** `StartClockTest.servesACommitFromAStartWithAFastClockOnceTheClockIsCorrected` failed before. `servesACommitFromABootWithAFastClockOnceTheClockIsCorrected` is expected to fail.
