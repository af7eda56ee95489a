# A revoked session was closed without its 57P01

**Found by:** the promise check, twice, on machines that were short of CPU time.

**Symptom:** A second after `NOLOGIN`, psql reported `EOF detected`, like a crash of the coordinator.

**Cause:** Only the session's thread sent the reason, and the socket was closed after 1 s. A thread that was still compiling or submitting its query came too late.
A second change of the users in that second closed the socket at once, since the input cannot be shut down twice.

**Fix:** After that second, another thread sends the reason between two messages, and closes the socket. A connection is ended only once.

**What failed on the way:** Waiting for the session's thread would let a slow query deliver its rows long after the revocation.

**Cost:** A lock for each message, and up to one more second for a write that the client does not read.

**Test:** `OpenLoginsTest` fails without the other thread's message.
