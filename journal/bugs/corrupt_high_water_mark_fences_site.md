# One bit on a hub's disk fences an intact site

**Found by:** testing of durability

**Symptom:** A changed digit in `high-water-marks.json` stopped a site until an operator recovered it.

**Cause:** The file had no checksum.

**Fix:** It has one, as does a site's `commit-gaps.json`. A hub ignores a damaged file, and gets its marks from its
peers and its sites.

**What failed on the way:** Nothing.

**Cost:** None. A file of an earlier release is read unverified once.

**Test:** `HighWaterMarkTest.aHubDiscardsMarksThatFailTheirChecksum` and
`StoredFormatsTest.detectsEachFlippedBitAndEachTruncation`.
