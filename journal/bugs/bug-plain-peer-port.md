# A local cluster's peer port had no authentication

- **Found by** a review of the manual's caveats.
- **Symptom.** Without `--tls`, any local process could send Raft and control messages, which bypass every token, or exhaust a node through the Raft library's parser.
- **Cause.** One setting chose TLS for clients and for peers.
- **Fix.** Every cluster has an authority, and peers always use mutual TLS. `--tls` decides only the clients' ports. `cluster start` and `node` certify the bundles of an earlier release when all their nodes are stopped.
- **Not chosen.** A shared key in the plain handshake costs no CPU, but a process that binds a stopped node's port would receive it, and a challenge would have been our own protocol.
- **Test.** `NodeAccessTest.peerPortServesNoProcessWithoutACertificate` failed before. So did `RecoveryCommandsTest.nodeCertifiesTheBundlesOfAnEarlierRelease`, since at first only `cluster start` did that.
- **Cost.** Local clusters encrypt their replication. [A later fix](bug-upgraded-node-keeps-plain-peer-port.md) removed the last plain ports.
