# A stored default of bytea_output stopped an upgraded cluster

**Found by:** testing of the last fixes.

**Symptom:** Commit 9749675 had stored a user with `bytea_output = base64`. After the upgrade, `cluster up` failed, that user could not log in, and no other user could be removed.

**Cause:** The fix of [bytea_output_is_ignored](bytea_output_is_ignored.md) refused values other than `hex` and `escape`, also in stored users.

**Fix:** Such a default is ignored, as it was. `SET` and connection options still refuse it.

**What failed on the way:** Nothing.

**Cost:** For one release, `PUT /v1/users` also accepted a [new invalid default](set_user_accepts_invalid_bytea_output.md).

**Test:** `UserDefaultsTest.acceptsAnyStoredByteaOutput` fails without the fix.
