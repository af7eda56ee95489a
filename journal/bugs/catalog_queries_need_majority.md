# Catalog queries failed without a majority

**Found by:** the sessions tester.

**Symptom:** With two of three coordinators down, a query on `information_schema` got 57P03.

**Cause:** The read barrier, which keeps a follower from listing outdated views, needs a majority.

**Fix:** Session functions need no barrier. For catalog relations, a coordinator without a leader asks the hubs instead: it answers if most of them reply, and none has seen a change that it lacks.

**What failed on the way:** Nothing. The list can still be outdated if a leader that reaches none of those hubs commits a view meanwhile.

**Cost:** Without a leader, each such statement takes about 0.6 s. A coordinator that also reaches at most half of the hubs refuses it.

**Test:** `SessionOutageTest.acknowledgedQueryOutlastsTheOutageThatRollsBackACommit`. `PartitionedFollowerTest.catalogListsAViewThatNoHubHasSeen` is expected to fail.
