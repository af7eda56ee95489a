# An ignored carpool.min_version broke the order of two writes

**Found by:** testing of the documented claims.

**Symptom:** A snapshot had a delivery without its shipment.

**Cause:** A version that was no plain integer, or beyond the clock skew, was only logged.

**Fix:** Any form of a number counts. At one beyond the skew, the site stalls with the cause until its clock is near enough. Text that is no number names no write, and is still ignored.

**What failed on the way:** nothing.

**Cost:** A wrong large number stalls the site until its data directory is deleted.

**Test:** `SourceValuesTest.ordersCommitAfterMinVersionInTheFormOfADouble` and `stallsAtMinVersionBeyondTheClockSkew`, which fails on the earlier code. The reproduction script passes.
