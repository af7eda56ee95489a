# A revoked password could be set again

**Found by:** the project's own records (S4).

**Symptom:** `ALTER ROLE ... PASSWORD` accepted a password that the role had replaced, since it got a new salt.

**Fix:** A role keeps its revoked verifiers in the query log, and a password in plain text is compared with each. Setting the present password again changes nothing.

**What failed on the way:** One fixed salt for each role would need no list, but was rejected. Anyone can ask for a role's salt, and every site has the digests of revoked verifiers, so a store could guess passwords offline.

**Cost:** One key derivation for each earlier password, so only the last 100 are kept, or fewer if they have more iterations. A script that alternates between two passwords gets 22023. Two verifiers that clients have salted cannot be compared at all.

**Test:** `UserIdentityTest.revokedPasswordCannotBeSetAgainUnderAnotherSalt`.
