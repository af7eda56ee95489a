# A rolling backup lacked the files of a saved table

**Found by:** reading the commit path, and then reproduced on a cluster with a load of 4 million rows.

**Symptom:** A large load committed after two coordinators had been copied, and the third was stopped right afterwards. After a restore, every read of that table failed with 58030, also of its rows from before the backup.

**Cause:** A commit needs its files on a majority, but its log entry reaches every coordinator. The third copy had the newest log, which won, and named files that only the other two had received, after their copies.

**Fix:** A stopping coordinator closes its log, and then fetches the missing files. Its log can have entries that it has not applied, so it also asks the others which files they hold for later commits.

**What failed on the way:** Two options were rejected without building them. A commit that waits for all coordinators waits for a paused one. A restore that goes back to a table's last complete revision would split transactions, and cannot undo a `DROP`.

**Cost:** One call to each other coordinator at a stop, which waits 2 s for a paused one, and the time to copy the missing files: 9 s for 74 on three loaded cores with only the C1 compiler. A coordinator that is killed or cut off at that moment can still lack files, so the procedure repeats its step then.

**Test:** `SavedTableTest.stoppedCoordinatorHasEveryFileThatItsLogNames` fails without the fix.
