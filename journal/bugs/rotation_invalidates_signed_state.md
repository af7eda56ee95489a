# A rotation of certificates invalidates the sites' signed configuration

**Found by:** testing of the operator's tools, and a review of `SignedState`.

**Symptom:** The last step of a rotation reached the hubs before the sites. After a later restore of coordinators and hubs, a removed user could read again.

**Cause:** A site that reconnected still trusted both authorities, so no hub signed again. Its signature became invalid when it retired the old authority, which closed no connection.

**Fix:** A hub signs again if another authority issued the stored signer's certificate. It also sends the value with the signature. Before, the site attached the signature to its own copy, which failed for users that 9749675 or 34cea6a had stored without their `tables`.

**What failed on the way:** Nothing.

**Cost:** Each new version of the users, the topology and the schema crosses a site's link twice.

**Test:** `SignedStateTest.signatureIsRenewedBeforeItsAuthorityIsRetired` and `restartedSiteReturnsOnlyTheSignedVersion`.
