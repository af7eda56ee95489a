# A removed machine's certificate worked again when its name was added

**Found by:** a review of the documented limits (S11).

**Symptom:** Unless the operator had deleted `nodes/<name>`, adding the name again admitted the removed machine.

**Cause:** The addition reused the certificate in that directory.

**Fix:** A removal records that the certificate must not serve again, and the addition issues a later one. Until then, every node refuses the name.

**Cost:** A machine that is added again needs its new `tls/`.

**Test:** `RestoreIT.removedSiteStaysRefusedWhenItsIdReturns`, which no longer deletes the files itself.
