# Two releases had one version number

- **Found by** an independent test of the upgrade.
- **Symptom.** Both releases printed 0.1.0, so the second archive unpacked over the first.
- **Cause.** The version in the POM files was not raised.
- **Fix.** This release is 0.2.0, which `gridmarket --version` prints.
- **Test.** `distribution/check_archive.sh` requires a version that only the first entry of the changelog has. That comparison fails for 0.1.0.
