# The survivor of a forced recovery did not trade alone

- **Found by** a tester of operator procedures. The previous release has it too.
- **Showed:** after `force-recovery` with no other node running, the survivor led every shard and refused every order as overloaded.
- **Cause:** a node stamps no entry until a peer confirms its clock, and only a cluster of one member confirmed its own.
- **Fix:** a node that leads a shard as its only member confirms its own clock once no peer has responded for 5 s. A peer that responds with another time still prevents that.
- **Test:** `NodeReturnTest.survivorOfAForcedRecoveryTradesWithoutAnyPeer`, which failed without the fix.
- **Cost:** the survivor waits 5 s from its start, and nothing checks its wall clock, as in a cluster of one node.
