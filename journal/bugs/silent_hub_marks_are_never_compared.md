# The marks of a silent hub are never compared

**Found by:** reading the handshake

**Symptom:** If the only hub with a lost commit did not reply within a second, and the site could not reach it, a
rolled-back site served until it next reconnected.

**Cause:** Marks were compared only during a handshake.

**Fix:** After such a handshake, the hub asks again every 2 s, and sends the site the marks once both of its hubs have
replied.

**What failed on the way:** Nothing.

**Cost:** While a hub is down, one failing call between hubs every 2 s for each site that connects meanwhile.

**Test:** `HighWaterMarkTest.aSiteGetsTheMarksOfAHubThatWasSilentDuringItsHandshake`.
