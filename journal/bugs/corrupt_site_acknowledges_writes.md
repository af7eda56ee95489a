# A corrupt site acknowledges transactions

**Found by:** testing of storage

**Symptom:** After a checksum error, `/health` asked for a restore, but transactions got 200 and the recovery got 409.

**Cause:** Only the health check knew of the error.

**Fix:** The store refuses commits from then on, and allows both recoveries. A file in the data directory keeps that
state across restarts. An import no longer applies the pending commits first. Intact blocks can still be read.

**What failed on the way:** Nothing.

**Cost:** The store's writers wait for the operator.

**Test:** `StoreRecoveryTest.refusesCommitsAfterACorruptBlockUntilARecovery`.
