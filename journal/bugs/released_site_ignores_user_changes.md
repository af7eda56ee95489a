# A connected site of the last release ignored changes of the users

**Found by:** testing of the upgrade, before this change was released.

**Symptom:** A site of 4b4bc3cf stayed connected to upgraded hubs, failed to decode each list of users, and kept accepting a removed token.

**Cause:** Users got new fields, and the link protocol kept its version.

**Fix:** The protocol has version 13, so such a site is offline until it is upgraded.

**What failed on the way:** Nothing.

**Cost:** Its answers are stale until then.

**Test:** `LinkProtocolVersionTest` ties the version to the fields of the users, and fails without the fix.
