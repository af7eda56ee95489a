# A large reference table crashed site 0 after every start

**Found by:** testing of earlier fixes.

**Symptom:** With 15 million customers, site 0 ended with `OutOfMemoryError` whenever a hub copied the reference tables.

**Cause:** The site built the whole copy on its heap several times. A hub did the same with the download, with its file
and with the copy for another hub.

**Fix:** The site streams chunks into its spool, and a hub streams its file. A hub still holds a download on its heap,
so it asks for at most an eighth of that. Past this limit, queries that read reference tables fail with 54000, and the
message names the largest table. Site 0 repeats that error for 10 minutes without encoding again.

**What failed on the way:** nothing.

**Cost:** The limit applies to all reference tables together, so one oversized table also fails joins with the small
ones. Copying in pages would lift it, and was not built.

**Test:** `ReferenceCopyEncoderTest`.
