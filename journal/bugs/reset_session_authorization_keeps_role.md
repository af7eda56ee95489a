# RESET SESSION AUTHORIZATION kept the role of SET ROLE

**Found by:** testing of the features for data teams.

**Symptom:** A pool reset a connection with that statement, and its next borrower had the previous role.

**Cause:** Only the spelling `SET SESSION AUTHORIZATION DEFAULT` was mapped to the role. The others reset a setting without effect.

**Fix:** Every spelling resets `session_authorization`, and the session resets the role with it. The forms with `LOCAL` and a second `SESSION` now parse.

**Test:** `RoleAgreementTest`, which compares five spellings with PostgreSQL.
