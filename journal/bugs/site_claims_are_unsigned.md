# Hubs trusted a site's claim to newer configuration

**Found by:** a review of the repair after a restore.

**Symptom:** A compromised site could get users removed, or block schema changes, by reporting a higher version.

**Cause:** Nothing showed that the reported users, topology or catalog came from the cluster.

**Fix:** A hub signs each version for each site with its TLS key, and the site stores the document beside its marker (`SignedState`). Hubs use only documents that a node other than a site has signed for the site that returns them.

**What failed on the way:** Nothing. A site has no signature until it has connected after the upgrade.

**Cost:** Three small calls for each connection, and one certificate for each new version. A hub signs only with a PKCS #8 key.

**Test:** `SignedStateTest`.
