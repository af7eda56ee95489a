# failed_event_strands_queries

**Found by:** a reading of every event and periodic task of coordinators and hubs. None was seen on a cluster.

**Symptom:** After an unforeseen exception, queries would have waited for their timeouts.

| Where it is thrown | What was stranded | Now |
| --- | --- | --- |
| The leader applies a hub's outcome | That query, and the others of the same reply | That query fails at once. |
| The leader applies the keys or days that it has read | That query | It fails at once. |
| Another callback of a dispatched window | The window | Its queries run again in smaller windows. |
| One step of the leader's tick, of a batch of heartbeat replies, or of a hub's failure | The later steps | `IndependentSteps` runs them. |
| A hub encodes or sends a part | Its query, since repeated requests were ignored | The query gets the error, or the request is served again. |
| The writer of a hub's result log | Every later result | The batch fails, and the writer goes on. |
| A periodic task throws an `Error`, or the election timer throws | The task, for good | It runs again. |

**What failed on the way:** Restarting the scheduler after any failed event was again rejected unbuilt, since it would interrupt every query for one.

**Cost:** None.

**Test:** `WindowFailureTest.queryWhoseOutcomeMakesTheSchedulerThrowFailsAlone`, `queryWhoseKeysMakeTheSchedulerThrowFailsAtOnce` and `PeriodicTasksTest` fail without the fix. The other rows have no test.
