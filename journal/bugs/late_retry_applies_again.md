# A late retry is applied again

**Found by:** testing of the documented claims

**Symptom:** After `site.idempotency_key_count` later transactions, which took 85 s, a retry added its rows again.

**Cause:** Keys expired by their number alone.

**Fix:** A key also stays for 24 hours. Applied keys are no longer in the heap: a Bloom filter decides which lookups
read their table. That only moved the limit, so `ExpiredKeys` now keeps 60 bits of each digest of an expired key for good. A retry gets its first version however late it is, and other changes may still reuse an expired key.

**What failed on the way:** No bounded store can do this, since writers choose arbitrary keys. Refusing a transaction whose `previous_commit_version` precedes the expired keys would refuse an idle till's new ones. Adding the expired keys to the Bloom filter would lengthen each start, and saturate it after three years of a dense store.

**Cost:** A day of keys on disk, and 1 to 16 MiB for the filter. A retry scans that table. An expired key takes 25 bytes for good. Once a site has any, each new key costs a query: 4.6 ms at the median with 11 million, on a machine at a load average of 200. Keys that an earlier release has purged stay forgotten, and so do those of a lost disk.

**Test:** `IdempotencyKeysTest.keepsAKeyForADayWhateverFollowsIt`.
`VersionedStoreTest.retainsLatestIdempotencyKeysAcrossRestarts` now advances its clock by a day. `appliesNoRetryOfAnExpiredKeyButAcceptsItsReuse` fails without the expired keys.
