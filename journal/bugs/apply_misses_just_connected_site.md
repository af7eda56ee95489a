# Applying unchanged users missed a site that had just connected

**Found by:** one failure of `RevocationIT.unchangedUsersRemoveAUserThatOnlyTheSitesHave` on a busy machine.

**Symptom:** After an undeclared restore, a site connected with a later list of users. `cluster apply` reported no pending node, and the site kept a user that the cluster lacked.

**Cause:** By reading, the coordinator took the sites' highest version from the hubs' last periodic reply, which is up to 200 ms old. It then saw no reason to commit, and at version 0 no node counts as pending.

**Fix:** A change of the users asks the hubs first.

**What failed on the way:** Nothing.

**Cost:** One call to each hub, which waits up to 1 s for a paused one. A site that the hub has not finished asking is still missed until the next `apply`.

**Test:** That test, which fails without the fix only if it hits the 200 ms. There is no deterministic one.
