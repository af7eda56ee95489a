# column_size_estimates_diverge

**Found by:** a search for the reason why the links of two runs at 640 sites [carried 13.8 and 16.8 GB](../whole-chain.md#run-at-8e1fcd32).

**Symptom:** In the second run, 9 of 20 hubs underestimated a large step of their column copies 3 to 160 times. Others overestimated one up to 2.7 times. The policy tests all its rules, and its limit of 2N, against those sizes.

**Cause:** `SizeCorrections` recovered a transfer's modelled size by dividing its estimate by the factor at the transfer's end. A batch is estimated at once, so that factor had changed meanwhile, and each change caused a larger one.
A true factor of 0.6 became 0.04 after 100 queued transfers, and one of 1.6 became 8. New steps inherited the error from their table.

**Fix:** A partition carries its modelled size.

**What failed on the way:** The search was for a regression between the two commits, and found none. The policy's code was the same, no column of any date crossed a link twice, and the restart cost under 10 MB.
At 8 stores (`bench-shard --stores 8 --gap 10 --seed 6 --templates varied --phases cold-burst,later-bursts`), only the columns differ:

| Build, one run each on a busy machine | Aggregates, MB | Columns, MB | Actual over estimated size of `sales`, by step |
| --- | --- | --- | --- |
| 35854ba2 | 17.8 | 39 | 0.95 to 1.2 |
| 35854ba2 | 16.2 | 55 | 0.86 to 1.7 |
| f17a54ad | 17.7 | 47 | 0.76 to 2.6 |
| 9e00e4dc | 17.7 | 78 | 0.65 to 4.8 |
| With the fix | 17.5 | 33 | 0.92 to 1.1 |
| With the fix, on a far busier machine | 16.3 | 25 | 0.82 to 1.4 |

Those runs end while columns are still being copied, so they show when bytes cross, and not how many do in the end. The first run at 640 sites has left no logs, so this bug is only the likely reason for the difference. The fix has not run at that size.

**Cost:** Columns that were copied too early now come later, so more reads may need a site meanwhile.

**Test:** `TableSizesTest.estimatesConvergeToTheSizeOfQueuedTransfers` fails without the fix.
