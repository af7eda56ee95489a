# The status of sites named hidden tables

**Found by:** testing of the console.

**Symptom:** A role saw the names of tables that it may not read in `/v1/status`, `carpool.sites` and the Sites page.

**Cause:** The status was filtered by site only.

**Fix:** `HiddenNames` removes hidden tables and columns from the lists of absences, and the warnings and stall causes that mention one.

**Test:** `RoleBoundariesTest.statusOfASiteNamesNoHiddenTableOrColumn`.
