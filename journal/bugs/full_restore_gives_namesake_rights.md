# After a restore of all nodes, a later user had the rights of a removed namesake

**Found by:** testing of the [identities](../user-identities.md).

**Symptom:** With the current `users.json`, the confirmation gave the new user's secrets to the restored user of its name.

**Cause:** No node knew of the removal, and the file had nothing that tells users of one name apart.

**Fix:** The file records the version at which a command added each user. The confirmation first removes a restored user whose name was added after the backup.

**Test:** `RevocationIT.restoredDirectoryLocksOutNeitherTheOperatorNorAnAddedSite`, in which the sites are stopped while the name is reused.
