# A site that starts with a fast clock is stalled until that time

**Found by:** the project's own records, in [clock jumps](../clock-jumps.md).

**Symptom:** A site starts with its clock a day ahead, reaches no hub, and commits. After the clock's correction, that commit and all later ones are in no snapshot for a day.

**Cause:** A version is never lowered. At its start, the site cannot tell that clock from a correct one with a disk image of that age.

**Fix:** Open. Once its own clock and a hub's agree that its unclosed commits are far ahead, the site could number them again in a new incarnation.
The rows, the idempotency keys, the marker and each writer's `previous_commit_version` have the old numbers, and the site's past versions would end.

**What failed on the way:** The site kept its estimate of the cluster's time across restarts within one boot, which passed the test. A tester then found a wrong answer: a site that had booted with a slow clock kept that after the correction and a restart, and backdated its commits.
Keeping only a time that a hub has confirmed would do the same after a machine's suspension, which the monotonic clock omits, and helps no site that boots with a fast clock. So the change was undone.

**Test:** `StartClockTest.servesACommitFromAStartWithAFastClockOnceTheClockIsCorrected` is expected to fail.
