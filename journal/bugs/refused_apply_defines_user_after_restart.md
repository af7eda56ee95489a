# A refused cluster apply defined its user at the next restart

**Found by:** testing of the operator's tools.

**Symptom:** `apply` refused a user with the name of a role. After a restart that user existed, and owned the role's tables.

**Cause:** The command wrote the users into every `node.json` before it committed them, and a cluster whose users had never changed took them from there.

**Fix:** `apply` lets the cluster check the users before it changes anything, and writes them to the files after their commit. The first change of a role also logs the configured users, so no `node.json` changes them afterwards. If the cluster refuses the schema, the error now says that the nodes and users were applied.

**Test:** `AccessIT.refusedApplyChangesNothing`, `UserIdentityTest.firstRoleFixesTheConfiguredUsersInTheLog`.
