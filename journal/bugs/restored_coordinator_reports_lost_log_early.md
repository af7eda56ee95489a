# A restored coordinator reports a lost log before it knows its peers

**Found by:** `RestoreIT.coordinatorFromBeforeTheGrowthWaitsForTheOthers`, on a busy machine.

**Symptom:** A coordinator was restored from the time when it was alone, beside two intact ones. `cluster up` failed, and advised `confirm-restore`. The coordinator would have caught up by itself.

**Cause:** It learns its peers from a hub's topology. `LiveTopology` published that version before its listener had added the peers. The next probe then named the new version, so
its reply had the hub's mark without a topology, and did not wait for the listener. With no peer to ask, the log counted as lost.

**Fix:** A probe names the version that every listener has handled.

**Test:** That test, which fails without the fix when the listeners are delayed by 1.5 s, and passes with it. `LiveTopologyTest.versionIsAppliedOnlyAfterItsListenersHaveRun` holds the order.
