# A chain of min_version breaks at a copy that the query does not read

**Found by:** work on the [copy barriers](../copy-barriers.md), and reproduced by testing of commit order.

**Symptom:** A write at site 2 named one at site 1, and a write at site 3 named that at site 2. Site 2 lost its slot, and copied its write. The databases of sites 2 and 3 were 120 s behind. A `REPEATABLE READ` transaction from before the three writes then read sites 1 and 3, and got the third write without the first.

**Cause:** `GET /v1/commit_version` at site 2 gave the copy's own version, which was 118 s below the first write. The barrier only orders the versions from its own on, and the site does not know that version.

**Fix:** The admission carries the barrier's version to the site, which stores it. The site returns no version until then, and none below it afterwards. That covers `GET /v1/commit_version`, and the commits of an embedded site after an import, since a chain can also continue through a later write.

The barrier's version may be below the named commit, if no site has reported that yet. It need not be above it. The invariant is that a site is read at or above a barrier's version only with all its commits from before the copy. A write that names the copied site is above the barrier, so that rule applies to every snapshot that has it. No clock is involved, and an offline site stays pending.

The argument also needs that no answer at or above the barrier's version precedes the barrier, since a transaction could go on at that version. Two races allowed one. The leader now applies a barrier while it is still appending it, and counts an answered version as closed before a heartbeat says so.

**What failed on the way:**

- Refusing every site below a barrier hides all offline sites' retained data, and does nothing before the copy has reached a hub.
- Waiting for all sites' replies, to give the site a version above every commit, never ends while one is offline.
- An embedded site's marker bounds its lost commits, so it could commit offline after an import. But a marker can be rolled back, or be newer than an earlier loss, and the site cannot tell. The operator states the bound instead.

**Cost:** One call for each handshake of a site with a copy. Between a copy and its first admission, the site returns no version. That remainder is necessary: in two runs the copied write names a low and a high version, and the cut-off site has the same rows. It returns the same version in both, and the third site and the leader get the same messages. A query at that write's version is right in only one of them.

**Test:** `PostgresSourceTest.commitVersionOfACopiedWriteIsAboveItsMinVersion`, `SiteNodeTest.tellsOperatorHowToRecoverFromDiskLoss`, `CopyAdmissionTest.commitAfterTheAdmissionIsAboveTheBarrier`, and in `CopyBarriersTest`, `versionAboveTheAdmissionHasEarlierCommitsAlsoWithoutTheCopy` and `answerAboveABarrierThatIsNotLoggedYetHasEarlierCommits`.
