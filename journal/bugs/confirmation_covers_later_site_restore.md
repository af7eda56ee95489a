# A confirmation covers a later restore of a site

**Found by:** reading which sites a confirmation covers.

**Symptom:** A site was intact and offline at `cluster confirm-restore`. It was later restored alone, with its marker. On connecting it served its backup without a recovery, although it could lack offline commits.

**Cause:** The confirmation covered each site until its first report, however late that came.

**Fix:** The site compares the change time of its stamp, which a copy and `node mark-restored` set, with the time of the confirmation. A site clock that is ahead only asks for `accept` or another confirmation. The remainder is a [limit](../../docs/guarantees.md#a-restored-cluster-waits-for-confirmation).

**Rejected:** Covering only the sites that are connected or have started. `cluster up` asks for the confirmation while sites are still queued, and some store is nearly always offline, so one command would rarely suffice.

**Test:** `SignedStateRestoreIT.confirmationDoesNotCoverALaterRestoreOfAnOfflineSite` and `StoreRestoreTest.clusterConfirmationCoversOnlyAnEarlierRestore`.

**Open (A11):** A rename changes only the directory's change time, which the site's own first write replaces. `SignedStateRestoreIT.confirmationDoesNotCoverACopyThatIsLaterRenamedIntoPosition` is expected to fail.
