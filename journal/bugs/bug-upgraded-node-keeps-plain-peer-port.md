# An upgraded node could keep an unauthenticated peer port

- **Found by** a review of [the peers' certificates](bug-plain-peer-port.md).
- **Showed:** a node without TLS only logged a warning if its bundle had left the cluster's directory, or if another node still ran at its start.
- **Cause:** the node fell back to plain text, so that it could reach nodes of the earlier release.
- **Fix:** the fallback is deleted. A start certifies the bundles that lack a certificate, whatever runs, and keeps an existing authority. A bundle that is elsewhere is refused with the steps, and `renew-certificates` now creates a first authority.
- **Not chosen:** deriving the authority's key from the first control state, which every bundle has. It needs no step, but a backup or an administrator's read of that state would then give the key.
- **Tests:** `RecoveryCommandsTest.nodeCertifiesTheBundlesOfAnEarlierRelease` and `NodeAccessTest.peerPortServesNoProcessWithoutACertificate` failed without the fix.
- **Cost:** without TLS, a node that still runs the earlier release is unreachable for the upgraded ones, until it is restarted with the new one.
