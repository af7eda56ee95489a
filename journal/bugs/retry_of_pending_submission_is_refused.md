# A retry of a pending submission is refused

**Found by:** `bench-shard` on a coordinator that shared two cores with its sites.

**Symptom:** 610 of a cold burst's 800 queries got 429, which named 1,948 active queries. The coordinator then ran nearly all 800, although 429 promises that a query does not exist.

**Cause:** Submissions waited for the compiler beyond the client's timeout, and the client retried with the same keys. A key is known only once it is committed, so each retry reserved slots and was compiled again, until the backlog counted as an overload.

**Fix:** A coordinator runs the attempts of one key in turn, so a retry finds the first attempt's query.

**What remains:** A retry at another coordinator does not see the pending attempt. It counts there, and can be refused although the first attempt commits later. Logging the refusal would not close that, since an attempt that the network has delayed equals a retry after `Retry-After`. The guarantees state this limit.

**Cost:** A map entry for each pending submission with a key.

**Test:** `HttpApiTest.retriesOfAnUncommittedSubmissionTakeNoFurtherSlots`.
