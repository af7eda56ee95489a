# A statement used rights that its own transaction had removed

**Found by:** testing of SQL against PostgreSQL.

**Symptom:** `ALTER ROLE r NOINHERIT; SET ROLE r; DROP SCHEMA s` dropped the schema of an inherited owner. A `GRANT` before `SET LOCAL ROLE` did not apply, and a member could grant a role after giving it up.

**Cause:** To avoid indexing the roles after each change, all changes of a transaction were checked against the committed roles.

**Fix:** The roles are indexed again at `SET ROLE`, and after a change of the user's own memberships.

**Test:** `RoleAgreementTest`.
