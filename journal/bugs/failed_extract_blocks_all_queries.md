# The pages of a failed extract failed other users' queries

**Found by:** stress testing.

**Symptom:** With a small `result.disk_mib`, one extract that did not fit made every later result fail with 53100 for its whole retention.

**Cause:** The limit was checked page by page, so the extract filled both hubs' logs before it failed. No user had a share.

**Fix:** A result above 512 KiB reserves its whole size on both hubs before either stores a page. The last eighth of the space is kept for small results and for users who hold under an eighth.
A small log has smaller segments, so that expired pages are freed in time. Deleting a failed result's pages instead would need a rewrite of the segments that it shares with others.

**What failed on the way:** nothing.

**Cost:** One round trip between hubs for a large result. The largest result is seven eighths of `result.disk_mib`. A restart forgets which user holds what.

**Test:** `ResultSpaceTest`.
