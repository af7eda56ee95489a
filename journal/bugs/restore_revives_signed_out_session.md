# A restore makes a signed-out session valid again

**Found by:** comparing the two ways to end a suspension.

**Symptom:** A console session that was signed out after the backup was accepted while the restored cluster waited for confirmation. `POST /v1/recovery` did not end it either.

**Cause:** Only `cluster confirm-restore` ended the sessions, as a step of its change of users.

**Fix:** The state machine drops all sessions when a suspension begins, and when an epoch starts.

**Test:** `CoordinatorRestoreTest.restoreDoesNotBringBackASignedOutSession`.
