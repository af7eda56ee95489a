# The users API let a source without a site write the reference tables

**Found by:** testing of the operator's tools.

**Symptom:** `PUT /v1/users` accepted a source without `site_id`, whose token then wrote to site 0. It also accepted an analyst with one, who read every site.

**Cause:** The field defaulted to 0, and [only the commands checked it](user_site_id_is_not_validated.md).

**Fix:** The request gets 400 in both cases. An existing user keeps a `site_id` that an earlier release accepted, so that it blocks no other change.

**What failed on the way:** Nothing.

**Cost:** A definition of a source for site 0 must say `"site_id": 0`, as `GET /v1/users` does.

**Test:** `AccessControlTest.onlyASourceHasASiteIdAndItNeedsOne`.
