# A restore takes some rights that the backup and the lost cluster both had

**Found by:** testing of the [identities](../user-identities.md).

**Symptom:** A role whose sites were narrowed since the backup returns without any grant, member or `LOGIN`. A privilege that was revoked and granted again is missing.

**Cause:** The sites keep only what was revoked, and not what remained or was granted later. The restore therefore removes all that a revocation touches.

**Fix:** Open, and not attempted. The sites would have to keep the remaining rights too, in entries that a later one supersedes. Until then, an operator grants them again.

**Test:** `UserIdentityTest.restoredRolesKeepWhatWasGrantedAgainOrOnlyNarrowed`, which is expected to fail.
