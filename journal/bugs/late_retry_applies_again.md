# A late retry is applied again

**Found by:** testing of the documented claims

**Symptom:** After `site.idempotency_key_count` later transactions, which took 85 s, a retry added its rows again.

**Cause:** Keys expired by their number alone.

**Fix:** A key also stays for 24 hours. Applied keys are no longer in the heap: a Bloom filter decides which lookups
read their table.

**What failed on the way:** Nothing.

**Cost:** A day of keys on disk, and 1 to 16 MiB for the filter. A retry scans that table.

**Test:** `IdempotencyKeysTest.keepsAKeyForADayWhateverFollowsIt`.
`VersionedStoreTest.retainsLatestIdempotencyKeysAcrossRestarts` now advances its clock by a day.
