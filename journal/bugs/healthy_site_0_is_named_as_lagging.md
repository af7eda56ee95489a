# An answer named a healthy site 0 as lagging, and overstated its age

**Found by:** the promise check with `--faults retention`. Its rule excused this, since it took a fault of all hubs for one of all nodes.

**Symptom:** After all hubs had restarted on saturated cores, three answers at a version 19 s old were marked stale, with an age of 102 s and `lagging_sites: [0]`.

**Cause:** From the record and the code: the hub's copy had the version, but site 0's confirmation of it took over 5 s. The hub then used the age of the nearest earlier confirmation, which after a restart can be that of any `as_of_version` query.

**Fix:** A version that lacks only its confirmation waits 15 s longer, which gives the 20 s of an outage that causes no stale answer. A timeout no longer marks site 0 as unreachable if the version has been confirmed meanwhile.

**What failed on the way:** Waiting for the update's end was rejected unbuilt. A large change on a slow link would block such queries for minutes.

**Cost:** Behind such a change, a query at an unconfirmed version gets its stale answer after 20 s instead of 5. An offline site 0 costs no more than before: after a restart of the hubs, the first answer came 20 to 25 s into the outage with and without the fix.

**Test:** `ReferenceStoreTest.aHeldVersionOutwaitsASlowUpdateForItsConfirmation` fails without the fix.
