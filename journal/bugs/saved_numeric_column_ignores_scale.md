# A saved table ignored the modifiers of numeric(40,2) and numeric(5,-2)

**Found by:** comparison of SQL with PostgreSQL.

**Symptom:** Values were stored unrounded and unchecked. `CREATE TABLE AS` also kept the scale of `+amount`, and lost that of a `VALUES` list.

**Cause:** A column had modifiers only if a fixed-point type could hold them. Unary plus returned its operand, and `VALUES` had no rule.

**Fix:** `ResultColumn.numericModifiers` keeps the others, and `TableColumn` applies them. Unary plus drops modifiers, and `VALUES` keeps common ones. An existing column never stored its modifiers, so it stays a plain `numeric`.

**Test:** `saved_tables.sql` in `SavedTableAgreementTest`.
