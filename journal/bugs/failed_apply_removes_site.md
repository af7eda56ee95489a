# A refused apply had already removed a site

**Found by:** the operator tester.

**Symptom:** `apply` failed on a duplicate user after it had committed the topology.

**Cause:** The users were checked only while the files were written.

**Fix:** They are checked first, also by `--dry-run`, which now lists the added and removed nodes.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `LocalClusterFilesTest.topologyChangeChecksUsersAndAuthorityBeforeItContactsTheCluster`, which was written after the check of the users. The reproduction script passes.
