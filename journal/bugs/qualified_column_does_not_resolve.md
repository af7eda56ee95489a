# schema.table.column failed in DELETE and in moved views

**Found by:** testing of the features for data teams.

**Symptom:** SQLAlchemy's `DELETE` outside `public` failed with 42P01, and so did a view with such a column after its table had moved.

**Cause:** The columns had the schema of the numbered copy, or the input's present schema.

**Fix:** They have the target's schema, or the one in the view's `FROM`. A view that names the schema only in a column still fails after a move.

**Test:** `saved_tables.sql` in `SavedTableAgreementTest`.
