# Recovery requests leave no audit event

**Found by:** a review of the project's records

**Symptom:** `POST /v1/recovery` could replace a site's rows without any record of who sent it.

**Cause:** Only coordinators had an audit log.

**Fix:** A site durably records the user, the address and the mode before it begins, and then the outcome. The file lies
beside the marker, and the site's `GET /v1/audit` lists it.

**What failed on the way:** Nothing.

**Cost:** The coordinators' search does not include these events, and a site does not record refused requests.

**Test:** `SiteNodeTest.tellsOperatorHowToRecoverFromDiskLoss`.
