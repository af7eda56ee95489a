# rotate-secrets gave back the rights that the users API had taken

**Found by:** testing of the operator's tools.

**Symptom:** A user was narrowed by `PUT /v1/users`. After `set-user` of another one and `add-hub`, rotating its secrets made it read every site again.

**Cause:** Rewriting the directory reset the definitions in `users.json` to the topology's, and a file at the cluster's version was trusted.

**Fix:** At an equal version, the cluster's definitions count. `rotate-secrets` refuses an entry that was never applied.

**Test:** `UserFileTest`.
