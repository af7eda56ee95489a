# After a restore, a password that was revoked since the backup can be set again

**Found by:** a review of the guarantees' limits. It was not run on real processes.

**Symptom:** A role gets a password after a backup, and then another. After the restore, `ALTER ROLE ... PASSWORD` accepts the revoked one. The restore itself brings back no password.

**Cause:** A new password has a new salt, so only the [earlier verifiers](revoked_password_returns_under_another_salt.md) can recognize it. Those are in the query log, and sites keep only their digests.

**Fix:** Open. Sending the verifiers to the sites was rejected, since every store could then guess passwords offline. Encrypting them for the coordinators was not tried.

**Test:** `UserIdentityTest.restoredRoleKnowsAPasswordThatWasRevokedAfterTheBackup` is expected to fail.
