# The second copy of results was restored one page at a time

**Found by:** testing of the core.

**Symptom:** Replacing 597 pages took about 45 s on an overloaded machine. An hour has 25,000 results, which would have had one copy for far longer than the promised 35 s.

**Cause:** The repair waited for a round trip and an fsync after each page.

**Fix:** It sends up to 256 pages or 1 MiB before it waits, and the receiver stores them together.

**What failed on the way:** Nothing.

**Cost:** None. The repair's duration was not measured again.

**Test:** `ResultRepairerTest.sendsPagesWithoutWaitingForEachOne`.
