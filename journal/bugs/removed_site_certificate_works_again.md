# A removed machine's certificate worked again when its site id returned

**Found by:** testing of the documented claims.

**Symptom:** The removed machine reconnected, and its rows were in answers.

**Cause:** A peer was identified by its name alone.

**Fix:** The topology records the date of each added node's certificate. Hubs and coordinators refuse an earlier one, at the handshake and at every message.

**What failed on the way:** nothing.

**Cost:** The topology has a new field.

**Test:** `RestoreIT.removedSiteStaysRefusedWhenItsIdReturns`.
