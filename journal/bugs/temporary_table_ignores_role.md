# A temporary table stayed readable after SET ROLE

**Found by:** reading the privilege checks.

**Symptom:** A BI account saved rows in a temporary table as one viewer, and set the role of another. That one could read, change and drop the table. PostgreSQL answers 42501.

**Cause:** The checks took every temporary relation for the session's own.

**Fix:** A temporary relation has the checks of a saved one, so it does not exist for another role. `DISCARD TEMP` and `ON COMMIT` still apply to those of all roles, and `OWNER TO` now has an effect.

**Cost:** None. A temporary table cannot be granted, so an account that shares one with its viewer must create it under that role.

**Test:** `RoleAgreementTest` compares these statements with PostgreSQL. Without the fix, 12 differ.
