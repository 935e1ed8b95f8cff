# The peer port completed a TLS 1.2 handshake

- **Found by** an independent test of the certificates.
- **Symptom.** A client with a node's certificate connected with TLS 1.2, although peers are documented to use 1.3.
- **Cause.** The peer listener shared the protocol versions of the client listeners.
- **Fix.** It enables only TLS 1.3, which is all that nodes offer.
- **Test.** `SecureClusterTest.peerListenerEnablesOnlyTls13` failed without the fix.
