# A coordinator with a full disk dropped audit events and history

**Found by:** testing of operations.

**Symptom:** The node stayed healthy and acknowledged 40 `CREATE ROLE` statements and 40 queries. None was in the audit log or in its `carpool.queries`.

**Cause:** `RecordLog` discarded a batch that it could not write. Only the query log stopped a node, and that writes into preallocated segments.

**Fix:** A failed write of a record log, or under 1 MiB of free space, stops the node. No snapshot follows a failed write, so the restart repeats the outcomes. A statement is acknowledged only once [some coordinator has its audit event](../copies-and-health.md) on disk, and otherwise gets 08007. Records that a full queue refuses become a gap, which is copied from the peers.

**What failed on the way:** Nothing.

**Cost:** A sign-in and an audited statement wait for one fsync, which concurrent ones share. A sole coordinator whose disk fails between a commit and its event has no event for that unacknowledged change.

**Test:** `CoordinatorDiskErrorTest`: the first three tests.
