# `add-hub` removes a site that `apply` added

**Found by:** testing of operations.

**Symptom:** On a cluster from `cluster up`, `cluster apply` added a site. A later `add-hub` removed it without a message, and a sum fell from 8.50 to 1.50.

**Cause:** The commands for one machine commit the whole of the directory's `topology.json`, which `apply` did not update.

**Fix:** Every committed topology is written to that file, and `apply` also copies its schema. A command that names one node is refused if it would add or remove another. That check uses the membership version that the change is conditional on.

**What failed on the way:** Nothing. The file cannot be rebuilt from the membership, which has no HTTP ports or import directories of sites.

**Cost:** A directory whose file is already outdated needs one `cluster apply`.

**Test:** `LocalMembershipIT.keepsASiteThatApplyAdded`, which fails without the fix. The reproduction script passes.
