# A site's recovery fails waiting queries on saved tables

**Found by:** the promise check, with `--psql --seed 95 --seconds 130 --faults retention`.

**Symptom:** 38 queries that joined a saved table and waited for a site failed with 72000 after its `accept`. None had an `as_of_version`. No answer was wrong.

**Cause:** The table and some definition had changed while the query waited. The log cannot resolve names again, so `AnswerCheck` pins the query just below that commit. The recovered site no longer has that version.

**Fix:** None yet. The leader would have to resolve the names again, and replace the submission in the log.

**What failed on the way:** Using the newer rows whenever the query's own definitions are unchanged was rejected unbuilt. One transaction can write those rows and create a relation that hides another name of the query, which would then see half of it.

**Test:** `SavedTableSnapshotTest.querySurvivesASwapAndASitesRecoveryWhileItWaits` is expected to fail. The promise check does not excuse this.

**More triggers:** An independent record showed it in 22 queries, and a script in 3 of 3 runs. After the table's write and any `CREATE VIEW`, a store's removal gives 72000, and a `min_version` above that write 40001. `AnswerCheck` could rewind only if a name of the query was redefined. That changes the log's state machine, and was not tried.
