# A new copy can precede the carpool.min_version of its rows

**Found by:** testing of the PostgreSQL source.

**Symptom:** After a lost slot, a snapshot had a sale without the product that it named.

**Cause:** The message is only in WAL that the site never decodes, so the copy starts at the store's clock.

**Fix:** A [logged barrier](../copy-barriers.md) for each copy.

**What failed on the way:** The first fix dated each copy at the hubs, and compared that instant with the sites' confirmations. It exempted unreachable sites, and [misdated copies](slow_clock_dates_import_as_copy.md) after a restart.

**Cost:** One request to each site for each barrier. A query that reads the copy waits for a site that has been offline since before it.

**Test:** `CopyBarriersTest`. Its `retainedDataOfAnUnreachableSiteIsNotCombinedWithALaterCopy` has the case that the first fix left open.
