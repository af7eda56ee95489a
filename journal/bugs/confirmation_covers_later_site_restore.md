# A confirmation covered a later restore of a site

**Found by:** reading which sites a confirmation covers.

**Symptom:** A site was intact and offline at `cluster confirm-restore`. It was later restored alone, with its marker. On connecting it served its backup without a recovery, although it could lack offline commits.

**Cause:** The confirmation covered each site until its first report, however late that came.

**What failed on the way:** The first fix compared the change time of the site's stamp with the time of the confirmation. It missed a copy that was made earlier and renamed into position, and a slow clock. Using the time of the site's first start would still have trusted its clock.

**Fix:** Each restore of a site has an id, a digest of its stamp's inode and change time, which the site reports when it connects. The confirmation logs the ids that have been reported, and covers no other. No clocks are compared.

**Cost:** A restored site that is offline at the confirmation needs another one, or its own `accept`. It cannot be told from one that is restored later. The command names the offline sites, after waiting until none has connected for 5 s. `cluster up` asks for the confirmation only when no site is queued, so one command suffices on one machine.

**Why no fix covers an offline site:** In one run, a stopped site is restored before the confirmation. In another, it is intact then, commits offline, and is replaced afterwards by a copy that was made earlier.
It starts with the same files and the same clock in both, and no other node has seen a difference. Serving in the first run therefore serves in the second, which loses acknowledged commits without a word. Only the operator knows which run it is, and a second confirmation says so.

**Test:** `SignedStateRestoreIT.confirmationDoesNotCoverACopyThatIsLaterRenamedIntoPosition`, which failed before, and `StoreRestoreTest.clusterConfirmationCoversOnlyTheReportedRestore`.
