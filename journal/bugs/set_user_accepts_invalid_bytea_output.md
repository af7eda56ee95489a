# set-user accepted an invalid bytea_output

**Found by:** a review of the last fixes.

**Symptom:** `cluster set-user --set=bytea_output=escaep` succeeded, and the user's sessions got `hex`.

**Cause:** The fix of [stored_user_default_blocks_users](stored_user_default_blocks_users.md) skipped the validation for new values too.

**Fix:** `set-user` and a topology file refuse an invalid value unless `users.json` already has it for that user.

**What failed on the way:** Nothing.

**Cost:** None. `PUT /v1/users` still accepts and ignores such a value, because commands use it to publish stored users to restored coordinators that lack them.

**Test:** `AccountChecksTest.invalidByteaOutputIsAcceptedOnlyIfTheUserHasIt` fails without the fix. `UserSettingsApiTest.refusesANewInvalidByteaOutput` is expected to fail.
