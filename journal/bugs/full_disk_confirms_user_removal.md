# A node with a full disk confirmed a removal that it never stored

**Found by:** testing of durability.

**Symptom:** `pending_nodes` was empty, but after a restart the site accepted the removed user.

**Cause:** `LiveUsers` advanced its version although the write had failed, and hubs counted any reply as a confirmation.

**Fix:** The users take effect at once, but a node reports only its stored version, so it is sent the users until the write succeeds.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `HttpServerTest.usersAreConfirmedOnlyOnceStoredAndADamagedFileAdmitsNobody`.
