# search_path selected another table than in PostgreSQL

**Found by:** testing of the features for data teams.

**Symptom:** `pg_temp` was searched first wherever the path had it, and `Staging` in a connection option did not mean `staging`.

**Cause:** The path dropped `pg_temp`, and its value was split at commas without the rules for identifiers.

**Fix:** The value is parsed as a list of identifiers, `SET` quotes them where needed, and `pg_temp` keeps its position, also for `CREATE`.

**Test:** `SavedTableSnapshotTest.searchPathOrdersTheTemporarySchema` and `searchPathFoldsOnlyUnquotedNames`.
