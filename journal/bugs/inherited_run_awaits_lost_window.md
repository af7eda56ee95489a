# inherited_run_awaits_lost_window

**Found by:** a tester, who cut the leader off from two of three hubs and killed it a second later.

**Symptom:** New queries were answered after 2 s, but earlier ones took 79 s more.

**Cause:** The old leader's tasks had reached a query's merge hub, but not another hub of its window. The merge hub's request waited there for tasks that the new term would have refused. Only its timeout ended the wait: 10 s, times up to 16 under CPU starvation. The new leader had adopted the run, and waited for it.

**Fix:** When its term rises, a hub fails the waits for the windows and fragments of earlier terms that have not arrived. The run fails, and the new leader plans it again. Closing a window now ends those waits too.

**What failed on the way:** Nothing. A request that came after the new term already failed at once, but only if the whole window was missing.

**Cost:** A run whose tasks a hub is still decoding when the term rises is planned again, although it could have finished.

**Test:** `WindowRegistryTest` and `HubExecutorTest.aNewTermFailsARunWhoseFragmentAnotherHubNeverReceived` fail without the fix.
