# A valid value overflowed a pre-aggregate

**Found by:** testing of retention.

**Symptom:** After a commit of a 19-digit `bigint`, sums of its column failed with 22003 until the next maintenance
round.

**Cause:** A pre-aggregate stores sums with 18 digits. After its shared pass failed, the scan that ran alone read the
same pre-aggregate.

**Fix:** A scan that fails on its values while it may have read a pre-aggregate, also through a derived source, is
repeated on the table's rows.

**What failed on the way:** The test's first schema used `numeric(18, 2)`, for which a site stores no sums, so it had no
pre-aggregate to overflow.

**Cost:** A scan with a real overflow runs twice.

**Test:** `SiteScannerTest.sumOfMoreThan18DigitsEqualsSql`. [Base aggregates](../site-segments.md) have since replaced the
pre-aggregates, so the reproduction's precondition looks for their line in the site's log.
