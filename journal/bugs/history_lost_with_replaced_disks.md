# The query history is lost when coordinators' disks are replaced in turn

**Found by:** testing of the core.

**Symptom:** After repeated replacements of disks, `GET /v1/history` lacked 1,097 acknowledged queries.

**Cause:** A coordinator records only the entries that it applies. One that installed the leader's snapshot had no earlier record, so each replacement removed one copy for good.

**Fix:** Before it installs a snapshot, a coordinator notes the skipped period in `history-gap.json`. `HistoryRepair` copies that period from every other coordinator, and then deletes the file.

**What failed on the way:** Nothing.

**Cost:** A replaced coordinator reads the others' whole history once, in the background.

**Test:** `CoordinatorFailureTest.historySurvivesTheReplacementOfEveryDiskInTurn`.
