# A restore took some rights that the backup and the lost cluster both had

**Found by:** testing of the [identities](../user-identities.md).

**Symptom:** A role whose sites were narrowed since the backup returned without any grant, member or `LOGIN`. A privilege that was revoked and granted again was missing.

**Cause:** The sites kept only what was revoked, and not what remained or was granted later.

**Fix:** The revocations have [registers](../user-identities.md#rights-that-remain-or-return), and a restore intersects the backup with them. Sites report in any order, so the log keeps the withheld rights until a statement changes a role or a relation.

**What failed on the way:** Two designs, on paper. A register for each permission returns a view's earlier and wider query to its grantee. One in the grant's slot is overwritten when the restored cluster reuses that slot.

**Cost:** One permanent entry for each attribute that was ever reduced, and for each grant that was ever repeated. The latter count towards an analyst's 5,000. The log remembers up to 200,000 revoked grants.

**What remains:** A role whose password has changed returns without `LOGIN`, which would admit the LDAP entry of its name. Revocations of earlier releases have no registers.

**A changed promise:** The manual once said that a narrowed role returns without its grants, members and `LOGIN`. That takes rights which both clusters had, so the two rules cannot both hold. Such a role now reads the sites that both allowed, and no row of another. A dropped role still returns with nothing. `RolesIT` checks both.

**Test:** `UserIdentityTest.restoredRolesKeepWhatWasGrantedAgainOrOnlyNarrowed`, which failed before, `restoreGivesTheRightsOfBothClustersInAnyOrderOfReports` and `repeatedGrantOfAChangedViewDoesNotRestoreTheEarlierOne`.
