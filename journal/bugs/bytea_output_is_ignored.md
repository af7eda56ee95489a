# `bytea_output = escape` was ignored

**Found by:** testing of clients.

**Symptom:** Results, `bytea::text`, `concat` and the JSON functions kept the hexadecimal format.

**Cause:** The setting was listed among those without an effect.

**Fix:** The query context carries it, and the binder escapes a `bytea` wherever its output text is used. Other values than `hex` and `escape` get 22023.

**What failed on the way:** Nothing.

**Cost:** The query log has a new field, only in the entries of such sessions.

**Test:** `BoundaryAgreementTest.writesByteaInTheEscapeFormat` and `SessionStateTest.byteaOutputAppliesToQueries`.
