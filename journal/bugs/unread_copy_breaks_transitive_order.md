# A chain of min_version breaks at a copy that the query does not read

**Found by:** the author of the [copy barriers](../copy-barriers.md), and reproduced by the order tester.

**Symptom:** A write at site 2 named one at site 1, and a write at site 3 named that at site 2. Site 2 lost its slot, and copied its write. The databases of sites 2 and 3 were 120 s behind. A `REPEATABLE READ` transaction from before the three writes then read sites 1 and 3, and got the third write without the first.

**Cause:** `GET /v1/commit_version` at site 2 gave the copy's own version, which was 118 s below the first write. The barrier only orders the versions from its own on, and the site does not know that version.

**Fix:** None, so the bug is open. The admission could carry the barrier's version to the site, which would refuse `GET /v1/commit_version` until then, and afterwards return at least that version. An offline site that has copied would then refuse that request.

**What failed on the way:** Refusing every site below a barrier was considered. It hides all offline sites' retained data, and does nothing before the copy has reached a hub.

**Cost:** None.

**Test:** `PostgresSourceTest.commitVersionOfACopiedWriteIsAboveItsMinVersion` is expected to fail.
