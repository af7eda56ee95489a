# A removed user completed a request that it had begun earlier

**Found by:** testing of the guards.

**Symptom:** An operator sent the headers of `PUT /v1/users`, was removed, sent the body, and was an operator again.

**Cause:** `HttpConnection` authenticated a request only at its headers.

**Fix:** It authenticates again before the handler runs, and after the handler of a `GET`, which may be a long poll. A request that is silent for 120 s is closed.

**What failed on the way:** nothing.

**Cost:** One or two more token digests for each request.

**Test:** `HttpServerTest.refusesOpenRequestOfRemovedUser` and `withholdsResponseOfLongPollFromRemovedUser`.
