# A standby repeats its primary's last transfers

**Found by:** the `hub` fault scenario.

**Symptom:** A hub's failure in a warm burst added 9 to 32 kB to 48 kB on the site links. The limit is 10%.

**Cause:** A standby copies from its primary every 200 ms. What the primary was receiving or had not passed on is lost with it. The standby also sends its own definitions, and the restarted hub repeats its handshakes.

**Fix:** None is possible, so it is a [stated limit](../../docs/guarantees.md#a-restart-costs-only-deltas). Bytes that only the failed hub received exist nowhere but at the site. Sending each transfer to both hubs would add 100% without any failure. Copying before a query may read would not save the bytes either, since the hub can fail between the arrival and the copy.

**What failed on the way:** Both alternatives were rejected by that argument, and not built. Copying every 5 ms instead was built, and undone. In one run of each on an overloaded machine, a killed hub's cold burst took 1,252 kB at 200 ms and 1,214 kB at 5 ms, against 971 kB without a fault, so both miss the limit. The warm bursts took 46, 54 and 50 kB. These figures leave out first background copies, which were larger in the runs with a fault: 573 and 454 kB in the warm bursts, against 26 kB.

**Cost:** None.

**Test:** `OfflineReadTest.standbyRepeatsOnlyTheTransfersAfterItsLastCopy` checks the bound. It replaces a test that was expected to fail.
