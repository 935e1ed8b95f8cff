# A client of the gateway stream waited 2 s for a silent node

- **Found by** `fault-check --seed 7111`, where a paused gateway delayed every market by 2.4 s. With the stream on a leader whose output was blocked, commands waited 2.9 to 3.3 s.
- **Cause.** The manual told clients to wait 2 s for a node that promises a response every 300 ms. The same 2 s applied to a node that was cut off from a leader, and began only after the election.
- **Fix.** Both limits are 750 ms, as on the Java client's relay stream, in the manual, the example and the check's client. A new stream still gets 2 s for its first response. The check's limits are unchanged.
- **Test.** `GatewayStreamTest.leavesANodeThatHasMissedThreeHeartbeats`.
