# Commands failed in a deployment's directory that had moved

**Found by:** testing of the operator's tools.

**Symptom:** With HTTPS, `cluster apply` failed with `Cannot load <old path>/authority/ca.pem`.

**Cause:** `cluster.json` names the file by an absolute path.

**Fix:** The commands use the `authority/ca.pem` beside `cluster.json`, if `ca_file` ends in that path.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `ClusterConfigurationTest.movedDirectoryUsesItsOwnCaFile`.
