# A commit starved behind those of another coordinator

**Found by:** testing of the features for data teams.

**Symptom:** A `COPY` at a follower never committed while the leader inserted into another table. It ignored its timeout, and blocked `REVOKE`.

**Cause:** The log applies a commit only to the state that it was computed from. Each attempt merged and copied files again, so it always lost.

**Fix:** Keys are checked and files merged once, before the commit takes its turn in the leader's `CommitLock`. A wait ends with the statement's timeout or cancellation.

**Cost:** One more round trip for a commit at a follower. A coordinator that fails during its turn delays other commits by 2 s.

**Test:** `SavedTableCommitTest.followerCommitsBetweenTheCommitsOfTheLeader` and `FifoLockTest`.
