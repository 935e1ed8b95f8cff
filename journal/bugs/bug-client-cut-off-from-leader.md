# A client that was cut off from a leader could only `send`

- **Found by** a reading of the client's paths.
- **Symptom.** `submit`, `submitNext`, queries and quote streams timed out while the client reached every node but one leader.
- **Cause.** Only the command stream has a relay. Every other call went to the leader's address.
- **Fix.** If a follower names a leader to which the client has had no connection for 1 s, the client sends that follower its calls, with the leader's address in a header.
  `CallForwarder` passes them on under the caller's token, with flow control, and only to a member. The client goes direct again as soon as it connects.
  Reads on followers were rejected, because a standby has no current state, and relaying each kind of call would have needed a message for each.
- **Test.** `CutOffClientTest`, on three real nodes, whose three cases fail without the forwarder. It replaces the expected failure in `GatewayPartitionTest`, whose scripted nodes forward nothing.
- **Limits.** An operator's change is not forwarded, because its leader must know how long it can have waited; HTTP on any node serves it. If packets vanish on an open connection, forwarding begins after the probe's timeout of 5 s.
