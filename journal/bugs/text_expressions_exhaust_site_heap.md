# Successive aggregates over text expressions exhausted a site's heap

**Found by:** testing of the import of large CSV files.

**Symptom:** A site of 768 MiB had 290,000 rows. Each query such as `sum(ascii(md5(u::text || id)))` on another column left 170 MB on its heap, until it exited with `OutOfMemoryError`. Hubs use the same cache.

**Cause:** `CodeMapCache` weighed a dictionary while it was empty, and again only at a later read. The dictionary of an expression that ran once kept the weight of 2 KB.

**Fix:** After 4 MiB of new text, the next miss weighs every entry again. The reproduction's live heap now stays under 360 MB, against 712.

**What failed on the way:** Weighing from within the growing dictionary was rejected, since it would evict under that dictionary's lock, and miss the maps that hold it as their input.

**Cost:** One pass over the cache for each 4 MiB of text. Dictionaries of numbers are still weighed only at a read, and were not tried in this way.

**Test:** `CodeMapCacheTest.evictsDictionariesThatGrewAfterTheirOnlyRead` fails without the fix.
