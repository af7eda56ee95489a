# An answer was delivered past `max_staleness`

**Found by:** a lead from checking a record of requests, which testing of the core reproduced.

**Symptom:** The disk of the session's coordinator stalled for 70 s. The statement then returned its old answer without a mark.

**Cause:** The session compared only the age at the leader's completion with its limit.

**Fix:** It adds the part of the statement's time that the leader has not measured. If only that makes the answer stale, the query runs once more.

**What failed on the way:** Nothing. The bound also counts the admission, and the time under an earlier leader, so failing at once would have refused fresh answers.

**Cost:** A delay of up to 1 s is ignored. A statement that waited over a minute for a leader can run twice.

**Test:** `AnswerAgeTest` covers the bound. Only the reproduction, which passes, covers the repetition, since that needs a real delay.
