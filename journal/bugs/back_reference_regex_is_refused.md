# A pattern with a back reference was refused on a short text

**Found by:** testing of the hubs.

**Symptom:** `regexp_replace(list, '([^,]+)(,\1)+', '\1', 'g')` on 400 items failed with 54001 after 17 s. Commit 9749675 answers in 0.2 s.

**Cause:** The matcher replaces a reference by its group's pattern, so nearly every range was a candidate. It simulated its automaton for each one before it compared the referenced text.

**Fix:** `BackReferenceFilter` first follows the pattern from left to right and compares the referenced text. Only the remaining lengths are divided by PostgreSQL's rules. If the filter exceeds its own step limit, the matcher tries all lengths as before.

**What failed on the way:** Nothing.

**Cost:** One more pass for each start of a pattern with a back reference.

**Test:** `BinderTest.removesRepeatedItemsWithABackReference`, which fails on the earlier code. `PatternAgreementTest.randomBackReferencesAgree` passed with 6,000 patterns.
