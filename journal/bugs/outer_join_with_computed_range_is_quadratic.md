# An outer join on a key and another condition was quadratic

**Found by:** the fix of `join_key_with_arithmetic_times_out`, in DuckDB's plan.

**Symptom:** `a LEFT JOIN b ON b.k = a.k AND b.n BETWEEN a.n - 1 AND a.n + 1` timed out on 200,000 rows, as it does at commit 9749675. So did a key beside `OR`, `LIKE` or a condition on the preserved input.

**Cause:** DuckDB uses no hash table for an outer join unless each conjunct compares the two inputs. A guarded conjunct is a `CASE`.

**Fix:** `OuterJoinSplitter` finds the matching values of the condition's columns with an inner join, and adds the rows of both inputs with two outer joins on those values. If a join's only key can fail, `JoinOperandExtractor` moves it before the inequalities.

**What failed on the way:** `JoinOperandExtractor` finds the rows that reach an operand by a join on distinct keys, which cannot express an earlier inequality.

**Cost:** Three hash joins and a grouping replace the nested loop. Each input is scanned twice or materialized. An operand of such a moved key can fail on a row that the inequality would have excluded, as in PostgreSQL's hash join.

**Test:** `PlanShapeTest.outerJoinUsesItsKeyBesideAnyCondition`, `hashJoinUsesAComputedKeyAfterAnInequality` and `BoundaryAgreementTest.splitsAnOuterJoinWithoutChangingItsRows`.
