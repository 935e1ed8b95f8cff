# A wrong `ca.key` signed certificates that verify nowhere

- **Found by** an independent test of the clients and tools.
- **Symptom.** After `--new-authority`, the earlier offline copy of `ca.key` was put back. `add-nodes` added a member with an unusable certificate, and `renew-certificates` replaced those of all bundles. Both exited with 0.
- **Cause.** `CertificateAuthority.load` paired the certificate's public key with any private key.
- **Fix.** It verifies a signature of the key first, so both commands exit with 2 before they write a certificate or add a member.
- **Test.** `CertificateRenewalTest` failed without the fix. In the case on three processes, both commands are now refused.
