# `PUT /v1/users` read site ids as range bounds

**Found by:** testing of earlier fixes.

**Symptom:** `"privileges": {"sites": [1, 3]}` granted sites 1 and 2.

**Cause:** The body was read into the internal `Privileges` record.

**Fix:** `UserDefinition` has `sites` and `tables` beside `name`, as in the topology file. `privileges.sites` is refused, because `users.json` has bounds under that name.

**What failed on the way:** nothing.

**Cost:** A client that sent `privileges.sites` gets 400.

**Test:** `AccessControlTest.sitesOfADefinitionAreIds`.
