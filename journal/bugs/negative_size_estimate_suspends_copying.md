# A negative size estimate suspended a site's copying

**Found by:** testing of SQL.

**Symptom:** Copying a key column failed with a division by zero, and the site's copying stopped for 30 s.

**Cause:** The estimate of a set of columns can fall when one is added, so that column got a negative size, and the transfer was split into 0 parts.

**Fix:** `TableSizes` gives no column less than 0 bits.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `TableSizesTest`.
