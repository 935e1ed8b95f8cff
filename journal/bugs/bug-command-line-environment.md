# Commands misread their environment

Two independent tests found these, one by following the manual and one by trying the faults of real deployments. Each test named here failed without its fix.

| Showed | Cause | Fix | Test in `CallerEnvironmentTest` |
|---|---|---|---|
| Without a locale, as under cron, `device enrol tŷ-gwyn-ev` stored a garbled id | Java 17 decodes arguments by the locale | `bin/gridmarket` replaces the POSIX locale by `C.UTF-8`. No system property changes that decoding | `launcherGivesJavaAUnicodeLocaleInPlaceOfNone` |
| An aggregator's `invoice` needed a `cluster.json` with the operator's secret. `cluster move` ignored `GRIDMARKET_TOKEN`, and `cluster status --token` printed the secret in its error | Only the HTTP commands had the option, and the file's token was required | `ClusterOption` selects the token for every command | `commandNeedsNoTokenInTheClusterFile` |
| From another container, `cluster stop` reported success while the nodes ran, or could signal an unrelated process | The lock file's process id was trusted in any namespace | A held lock whose process is absent, or has not opened that file, is an error | `stopSignalsNoProcessThatOnlySharesTheIdOfANode` |
| `base-load` and `supply` exited with 2 for an outdated value, and with 1 for the same in a file | Every 4xx status counted as bad input | Their 409 gives exit code 1 | `outdatedValueIsNoBadInput` |
| Under the shipped unit, no node could write to the archive | `ProtectSystem=strict` | `ProtectSystem=full`. The service's user and its `UMask` still confine it | `serviceCanWriteToAnArchiveOnAnotherMount`, which reads the unit and does not run systemd |
