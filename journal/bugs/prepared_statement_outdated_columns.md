# A prepared statement returned new values under its old columns

**Found by:** testing of clients.

**Symptom:** After a view was created again, `on_hand` and `on_order` were swapped.

**Cause:** Execute compiled the SQL again, but encoded with the fields from Parse.

**Fix:** A portal compares the executed fields with the described ones, and raises PostgreSQL's 0A000 with the routine `RevalidateCachedQuery`, on which drivers prepare again.

**What failed on the way:** nothing. The reproduction script drops a column, so it was rerun as a copy that passes `--allow-drop`.

**Cost:** The refused execution has already run.

**Test:** `SessionStateTest.driverPreparesAgainAfterTheColumnsChange`.
