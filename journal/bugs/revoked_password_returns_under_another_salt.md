# A revoked password could be set again

**Found by:** the project's own records (S4).

**Symptom:** `ALTER ROLE ... PASSWORD` accepted a password that the role had replaced, since it got a new salt.

**Fix:** A role keeps its revoked verifiers in the query log, and a password in plain text is compared with each. Setting the present password again changes nothing.

**What failed on the way:** One fixed salt for each role would need no list, but was rejected. Anyone can ask for a role's salt, and every site has the digests of revoked verifiers, so a store could guess passwords offline. At first all verifiers shared one budget of iterations, so a review found that five costly ones displaced every earlier password.

**Cost:** One key derivation for each earlier password, so only the last 100 are kept. Of those for which a client chose more than 4,096 iterations, only the latest with 409,600 in all are. A script that alternates between two passwords gets 22023. Two verifiers that clients have salted cannot be compared at all, and a defined user has only such verifiers. A restore forgets the verifiers from after its backup, apart from their digests.

**Test:** `UserIdentityTest.revokedPasswordCannotBeSetAgainUnderAnotherSalt`, and `verifiersWithManyIterationsDisplaceNoneOfTheLastHundredPasswords`, which failed with one budget.
