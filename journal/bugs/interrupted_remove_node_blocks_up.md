# `cluster up` hides an interrupted removal

**Found by:** testing of operations.

**Symptom:** `remove-node` was terminated just after its commit. For a coordinator, the next `cluster up` failed with "Catching up with the query log". For a site, it reported a ready cluster whose answers omitted that site.

**Cause:** `cluster up` started the nodes of the directory, and never compared them with the membership.

**Fix:** It compares them, also after a stalled start, and names the command that completes the removal. It does not remove the node itself, since a restored log gives the same difference, and there the node must return.

**What failed on the way:** At first, a stalled start named the node only in its progress lines. The error then depended on whether the removed site still counted as healthy.

**Cost:** The error comes after the 30 s that any stalled start takes.

**Test:** `LocalMembershipIT.namesANodeWhoseRemovalWasInterrupted`, which fails without the fix, covers a site. The reproduction script covers a coordinator, and passes.
