# A pattern with a back reference is refused on a short text

**Found by:** the hubs tester.

**Symptom:** `regexp_replace(list, '([^,]+)(,\1)+', '\1', 'g')` on 400 items fails with 54001 after 17 s. Commit 9749675 answers in 0.2 s.

**Cause:** The matcher that gives PostgreSQL's matches replaces a reference by its group's pattern, so nearly every range is a candidate. It simulates its automaton for each one before it compares the referenced text.

**Fix:** None has been completed, so the bug is open. Comparing the referenced text first should discard most candidates. The matcher stays, since Java's matches were wrong answers and this is an explicit error.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `BinderTest.removesRepeatedItemsWithABackReference` is expected to fail. Its list has 4,000 items, so that a fast machine also reaches the limit.
