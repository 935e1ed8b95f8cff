# A pause failed during a brief reconciliation

- **Found by** `UpgradeTest.backupRestoresWholeAndTrades`, which failed in some runs.
- **Symptom.** Soon after a start, `cluster pause` failed, and `cluster stop` took no final snapshots: "1 markets are reconciling their allowances".
- **Cause.** The pause read the status once, and treated a state that ends by itself as a fault.
- **Fix.** While every node is reachable, it waits up to 10 s for the problems to end.
- **Test.** The same test. It depends on timing, so it failed only now and then without the fix.
- **Cost.** A lasting problem is reported 10 s later.
