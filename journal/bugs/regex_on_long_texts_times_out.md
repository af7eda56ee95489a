# A regular expression on a column of long texts timed out

**Found by:** testing of clients.

**Symptom:** Over 2,500 texts of 16 kB, `SIMILAR TO '%order 1%'` and `^(.*)order (\d+)(.*)$` took up to 50 times as long as at commit 9749675. A choice of 500 words failed with 54001 on one text of 600 kB.

**Cause:** The matcher simulated all active states for each character, in each of its passes.

**Fix:** For a text of at least 256 characters, `RegexTransitionCache` memoizes the steps, so that a repeated one is a table lookup.

**What failed on the way:** Nothing.

**Cost:** Up to 2 MiB for each running match. Patterns with a lookaround, over 6 different anchors or over 10,000 states are simulated as before.

**Test:** `PatternAgreementTest.longTextTakesOneStepForEachCharacter` and `randomCapturesInLongTextsAgree`.
