# A Turkish locale changed the JSON enums

- **Found by** an independent test of nodes with unusual settings.
- **Symptom.** A node with a Turkish default locale wrote `filled` with a dotless i, so a repeat's answer depended on the node.
- **Cause.** Jackson's `WRITE_ENUMS_TO_LOWERCASE` uses the default locale.
- **Fix.** The gateway converts enums and enum keys with the root locale. The command also sets that locale as its default, which covers libraries and formatted numbers.
- **Tests.** `JsonLocaleTest` failed without the fix. `ArchitectureTest.caseConversionsIgnoreTheDefaultLocale` forbids such conversions.
- **Cost.** None known.
