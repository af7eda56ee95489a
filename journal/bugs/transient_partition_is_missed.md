# A partition that comes and goes between two catalog reads is in no version

**Found by:** the connector tester, as a lead.

**Symptom:** A filled table is attached, and is detached or dropped before the site reads the catalog, without a write in between. A snapshot from that time lacks its rows. Later ones are right.

**Cause:** The stream has no DDL, and the catalog is the same as before.

**Fix:** Open, and none is possible. After the drop, neither the rows nor the attachment exist anywhere that the site can read. `test_decoding` shows two transactions without changes, as it does for any other DDL or an ANALYZE. Withholding the versions between every such pair would merge most of an outage's transactions.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SourceLimitsTest.versionHasAPartitionThatWasAttachedAndDetachedUnseen` is expected to fail.
