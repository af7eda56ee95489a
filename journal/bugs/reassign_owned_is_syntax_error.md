# The console refused REASSIGN OWNED

**Found by:** a test of the console in Chromium.

**Symptom:** The error of `DROP ROLE` recommends `REASSIGN OWNED`, which gave a syntax error in the console.

**Cause:** The console chooses the route by a statement's first word. Its list lacked `reassign`, so it submitted the statement as a query.

**Fix:** The list has the word.

**Test:** `checkReassignOwnedRunsAsAStatement`, in `OperationsIT.consoleWorksInChromium`.
