# One bit in a hub's catalog file changes a site's rows

**Found by:** testing of durability

**Symptom:** The hub passed a damaged initial value to a site, which gave it to its rows.

**Cause:** The saved catalog had no checksum, and the digest that nodes compare omits values.

**Fix:** Saved catalogs have a checksum, so a damaged one is never used. The digest is unchanged, because stored
catalogs contain it.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `LiveCatalogTest.refusesASavedCatalogWithAFlippedBit`.
