# INSERT refused current_user, and typed its parameters as text

**Found by:** testing of the features for data teams.

**Symptom:** `VALUES (current_user)` failed with 0A000, and asyncpg refused an integer for `INSERT ... SELECT $1`.

**Cause:** Constants were bound without a user, and the source query was described without its target.

**Fix:** A value that refers to the user takes a query. A parameter that is a whole select item gets its column's type.

**Test:** `saved_tables.sql` in `SavedTableAgreementTest`, and `SavedTableCommitTest.parameterOfASelectListHasTheTypeOfItsColumn`.
