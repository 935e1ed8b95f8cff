# A client waited 3 s for a paused relay after two closed streams

- **Found by** a run with several faults in a few seconds.
- **Showed:** a Java client whose relay paused soon after two other failures of relays waited up to 3 s instead of 0.75 s.
- **Cause:** `CellStream` doubled its timeouts after every failure. The doubling protects an overloaded cell, and a refused connection or a cut-off relay is no sign of an overload.
- **Fix:** only a timeout doubles the next one.
- **Tests:** `CellStreamTest.closedConnectionsDoNotRaiseTheTimeout` and `cutOffRelayDoesNotRaiseTheTimeout` failed without the fix. It was not rerun on real nodes.
- **Still open:** three relays that pause in turn, each within 3 s of the client's move to it, look like an overloaded cell. `CellStreamTest.thirdSilentRelayHasAtMostTwiceTheTimeout` is an expected failure.
  Without the doubling, [an overload fed itself](../gateways.md).
