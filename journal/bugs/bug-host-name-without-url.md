# `cluster init` accepted a host name that later commands crashed on

- **Found by:** An independent test of the operator's tools.
- **Symptom:** Commands that call a node over HTTP could end in a stack trace.
- **Cause:** DNS allows an underscore and other letters than ASCII, but `java.net.URI` finds no host in such a URL.
- **Fix:** `MemberAddresses.checkHost` also requires that a URL can hold the name. A cluster that already has such a name is unchanged.
- **Test:** `NodeAdditionTest.hostThatNoUrlCanHoldIsRefused`.
