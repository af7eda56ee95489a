# Audit events had one copy, which a crash could lose

**Found by:** the project's own records (L10).

**Symptom:** A crash lost the last 200 ms of events, and a replaced disk all events of that coordinator.

**Cause:** Only the coordinator that handled an event wrote it, in the background.

**Fix:** Each event goes to every coordinator, and its request waits for the first durable copy. A node copies what it has missed when it starts, or when a sender reports a failed call.

**What failed on the way:** The event `operator_request` is recorded on an event loop, so its response does not wait; nor does a refusal.

**Cost:** Each coordinator stores every event, so `audit.max_mib` covers a shorter period. Events from before the upgrade reach only a new disk.

**Test:** `CoordinatorDiskErrorTest.eventsOfANodeThatCannotWriteReachTheOthersAndReturn` and `CoordinatorRefillTest`.
