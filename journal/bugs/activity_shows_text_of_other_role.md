# pg_stat_activity showed a role the statements of another one

**Found by:** testing of the features for data teams.

**Symptom:** A message such as `SET ROLE a; SELECT ...` that failed, or ended in another `SET ROLE`, was visible to the same user's sessions with that other role.

**Cause:** A row paired the current role of a session with the whole text of its last message.

**Fix:** After `SET ROLE`, a viewer gets only the last statement of the message, and only if that began with its role.

**Test:** `RoleBoundariesTest.activityShowsNoStatementOfAnotherRoleOfTheSameUser`.
