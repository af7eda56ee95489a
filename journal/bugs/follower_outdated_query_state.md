# A follower refused an acknowledged key, and reported a succeeded query as running

**Found by:** testing of clients.

**Symptom:** A retried submission got 400 at a follower after its view was dropped. `GET /v1/queries/{id}` returned `running` after the leader had returned `succeeded`.

**Cause:** A follower answered from its replica, which lags the leader. It looked a key up again only after an overload refusal.

**Fix:** `QueryService.synchronizeWithLeader` commits a barrier and applies the logged catalog. It precedes every refusal of a keyed submission, every unfinished state over HTTP, and every compilation error that a newer view or schema could remove.

**What failed on the way:** nothing.

**Cost:** Each such reply takes one log append, and is 503 without a majority.

**Test:** `FollowerReadTest`.
