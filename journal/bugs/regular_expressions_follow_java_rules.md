# Regular expressions match and capture by Java's rules

**Found by:** testing of SQL.

**Symptom:** `regexp_match('Mrs Smith', '^(Mr|Mrs)\.? ?(.*)$')` gave `{Mr,"s Smith"}`. Lazy quantifiers, `[[:<:]]`, embedded options, octal escapes and the flag `n` also gave other values than in PostgreSQL, without an error.

**Cause:** patterns were translated for Java's backtracking engine, which takes the first alternative that matches and reads some syntax differently.

**Fix:** `RegexParser` reads PostgreSQL's syntax, and `RegexSimulator` runs the pattern as an automaton. `RegexMatcher` chooses the extent of a match first, and then divides it among the groups by PostgreSQL's preferences. The options `b` and `e` and named collating elements such as `[.hyphen.]` get 0A000.

**What failed on the way:** one of 3,000 random patterns with back references differed. PostgreSQL does not always try an empty match at the end of the text for such a pattern, and the matcher now does the same.

**Cost:** a matcher to maintain, whose speed was not compared with Java's. Syntax that only Java accepted, such as `a++` and `[\w-.]`, gets 2201B as in PostgreSQL. A pattern has at most 200,000 characters and states.

**Test:** `PatternAgreementTest` compares listed and seeded random patterns with a real PostgreSQL.
