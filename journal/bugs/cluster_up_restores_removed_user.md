# `cluster up` restored a user that the API had removed

**Found by:** testing of durability and testing of earlier fixes.

**Symptom:** After `PUT /v1/users` and a restart, the removed token worked again.

**Cause:** Every command replaced the cluster's users with those of `users.json`.

**Fix:** `set-user`, `remove-user` and `rotate-secrets` read the cluster's users, change one, and send `expected_version`. `cluster up` publishes the file only if the cluster is older than it, and commands for nodes never do. `apply` still makes the users those of the topology file, but a removed user gets new secrets.

**What failed on the way:** nothing.

**Cost:** `GET /v1/users` returns the definitions with their verifiers, and `users.json` records a version.

**Test:** `AccessIT.commandsKeepARemovalThroughTheApi`.
