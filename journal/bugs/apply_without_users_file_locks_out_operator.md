# apply without users.json replaced the operator's token

**Found by:** the operator tester.

**Symptom:** The command failed with 401 after it had overwritten the only valid token.

**Cause:** A missing file was read as empty.

**Fix:** A change of nodes is refused if `users.json` or `authority` is missing.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `LocalClusterFilesTest.topologyChangeChecksUsersAndAuthorityBeforeItContactsTheCluster`, which was written after the check of the users. The reproduction script passes.
