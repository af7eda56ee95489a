# A standby repeats its primary's last transfers

**Found by:** the `hub` fault scenario.

**Symptom:** A hub's failure in a warm burst added 9 to 32 kB to 48 kB on the site links. The limit is 10%.

**Cause:** A standby copies from its primary every 200 ms. What the primary was receiving or had not passed on is lost with it. The standby also sends its own definitions, and the restarted hub repeats its handshakes.

**Fix:** Open. The bytes of a transfer that the failure interrupts exist nowhere but at the site, and sending each transfer to both hubs would add 100% without any failure. A complete transfer could be copied before a query may read it, for a round trip on the backbone.

**What failed on the way:** The whole bug was briefly called a limit, since a hub can fail between the arrival and the copy. That shows that some bytes are repeated, but not that they must exceed 10%, or include transfers from which queries were already answered. Copying every 5 ms instead was built, and undone. In one run of each on an overloaded machine, a killed hub's cold burst took 1,252 kB at 200 ms and 1,214 kB at 5 ms, against 971 kB without a fault, so both miss the limit. The warm bursts took 46, 54 and 50 kB. These figures leave out first background copies, which were larger in the runs with a fault: 573 and 454 kB in the warm bursts, against 26 kB.

**Cost:** None.

**Test:** `OfflineReadTest.standbyRepeatsOnlyTheTransfersAfterItsLastCopy` checks the present bound, and `standbyRepeatsNoTransferThatItsPrimaryHadReceived` is expected to fail.
