# A coordinator was healthy before it had the saved tables' files

**Found by:** reading the code.

**Symptom:** `/health` answered 200 as soon as the log had caught up. An operator who replaces one disk after another, and waits for that, could delete the last copy of a large table.

**Fix:** After its start, a coordinator is unhealthy until it has every file, or has tried each one once. A file that no coordinator has does not keep it unhealthy.

**Test:** `SavedTableTest.acknowledgedRowsOutliveTheLeaderAndAnEmptyOrDamagedDisk` fails without the fix.

**Later:** Nothing but a query revealed a file that no coordinator has. `/health` stays 200: every coordinator lacks that file, so 503 would take all of them out of a load balancer, including for the `DROP TABLE` that ends it. `carpool status` now counts such tables and exits with 3, and the log names them. `TableFileCopiesTest.statusCountsATableWhoseFileNoCoordinatorHas` tests it.
