# set-user accepted an invalid bytea_output

**Found by:** a review of the last fixes.

**Symptom:** `cluster set-user --set=bytea_output=escaep` succeeded, and the user's sessions got `hex`.

**Cause:** The fix of [stored_user_default_blocks_users](stored_user_default_blocks_users.md) skipped the validation for new values too.

**Fix:** `set-user` and a topology file refuse an invalid value unless `users.json` already has it for that user. `PUT /v1/users` refuses it unless the cluster has it for that user. Commands omit a stored invalid value, so they can still publish users to restored coordinators that lack them.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `AccountChecksTest.invalidByteaOutputIsAcceptedOnlyIfTheUserHasIt` and `UserSettingsApiTest.refusesANewInvalidByteaOutput` fail without the fix.
