# PUT /v1/catalog added a column that existing rows cannot fill

**Found by:** a review of [function_default_stores_null](function_default_stores_null.md).

**Symptom:** The API accepted an added column with `DEFAULT now()`, or with `NOT NULL` and no default, for which an embedded site's rows have no value.

**Cause:** Only the commands checked for it.

**Fix:** The coordinator refuses such a column without `allow_required_columns`, as it refuses a drop without `allow_drop`. The commands send it after their own check.

**Options:** The coordinator cannot decide by itself, since the membership does not record each site's source.

**Test:** `HttpApiTest.catalogAddsRequiredColumnsOnlyWithConfirmation`.
