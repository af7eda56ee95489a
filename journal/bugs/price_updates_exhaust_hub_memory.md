# Price updates left idle hubs in a loop that exhausted their memory

**Found by:** stress testing.

**Symptom:** After three updates of 300,000 wide products, each hub failed to store its reference tables every few seconds, for ever, at twice its memory limit.

**Cause:** Storing the copy grouped and sorted the whole history by all columns, and was repeated at once when it failed. Applying a change also joined and sorted whole rows.

**Fix:** An export is a plain scan, whose chunks are streamed to the file. Changes are appended, and a restart reads one chunk at a time. Joins and groupings hold the SHA-256 of a long text in its place.
A failed store backs off, from 2 s to 5 minutes. A hub takes a new copy in place of changes that exceed the limit of a copy.
One file for each range of versions was considered, but one version can exceed any bound.

After nine updates, a hub then still held 2,572 MiB against a documented 2,176. About 1,550 MiB belonged to DuckDB's allocator, whose limit was 768: an arena returns freed memory only when its thread allocates again.
Hubs now run the allocator's background threads, as sites do, and peaked at 1,680 MiB in twelve updates.

**What failed on the way:** One arena, as at a site, saved only 160 MiB more, and was not kept, since a hub's workers would share its locks.

**Cost:** `reference/copy` has format 4, and grows to twice its size before it is written anew. Formats 1 to 3 are read. A hub sends unsorted rows to another, which compress less. The CPU time of the background threads was not measured.

**Test:** `ReferenceFilesTest`. No test covers the allocator, since it returns memory on a timer.
