# as_of_version read a relation that was replaced during the original query

**Found by:** replacing a view, and swapping a table as dbt does, under a query of one second.

**Symptom:** The query answered 1 at version V, and `as_of_version = V` answered 2.

**Cause:** A replacement gets the version after the latest answer. A running query keeps the old relation, and can answer at a later version.

**Fix:** Such an answer moves the replacement above its own version, so that version fails with 72000.

In the same test, replacing the coordinators' disks one after another lost the past rows of saved tables, with 72000. A coordinator now also fetches those once after its start.

**Tests:** `TableVersionTest.nameThatIsReplacedWhileAQueryRunsCountsAsReplacedAboveItsAnswer` and `SavedTableTest.emptyCoordinatorFetchesTheRowsOfPastVersions` fail without the fixes.
