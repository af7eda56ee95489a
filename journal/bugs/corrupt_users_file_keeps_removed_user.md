# A damaged users file made nodes ignore later removals

**Found by:** testing of durability.

**Symptom:** One bit raised the version in a hub's users file. Its sites then kept a removed user, and confirmed the removal.

**Cause:** State files had no checksum, and any higher version counted as a confirmation.

**Fix:** State files have a CRC-32C. A node with a damaged users file admits nobody until it has received the users again. Only the exact version confirms a change.

**What failed on the way:** nothing.

**Cost:** An offline site with a damaged users file refuses its tills until it reaches a hub.

**Test:** `HttpServerTest.usersAreConfirmedOnlyOnceStoredAndADamagedFileAdmitsNobody`.
