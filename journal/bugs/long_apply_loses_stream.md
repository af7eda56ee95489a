# Applying a large transaction ended the stream

**Found by:** an update of 10 million rows.

**Symptom:** The site logged that PostgreSQL had ended its connection, and then had the whole transaction decoded and sent again.

**Cause:** It sent no status while it applied the transaction, which took longer than `wal_sender_timeout`.

**Fix:** It sends one between the batches.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** None, since it would wait for a real timeout.
