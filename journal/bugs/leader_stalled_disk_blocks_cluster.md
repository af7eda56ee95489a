# A leader with a stalled disk stopped the cluster

**Found by:** testing of the core.

**Symptom:** Every submission got 503, while every `/health` was 200.

**Cause:** Ratis commits only what the leader has flushed, but keeps sending heartbeats.

**Fix:** After 5 s with pending writes and no progress, a node sends no Raft messages and its `/health` is 503, so the others elect a leader.

**What failed on the way:** nothing.

**Cost:** One fsync of over 5 s at the leader causes an election.

**Test:** `StallDetectorTest` and `RaftTransportTest.leaderSendsNoHeartbeatWhileItsDiskHasStalled`.
