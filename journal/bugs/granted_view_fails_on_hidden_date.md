# A reader's date expression failed on a hidden row

**Found by:** testing of SQL.

**Symptom:** A hidden row had the end date 9999-12-31. In Berlin's time zone, the reader's `expires_at::date` failed with 22008.

**Cause and fix:** Those of [granted_view_reveals_hidden_rows](granted_view_reveals_hidden_rows.md), with the same cost.

**What failed on the way:** Nothing.

**Test:** `SecurityBarriersTest.expressionWithoutABarrierNeverFails` fails without the fix. The reproduction passes.
