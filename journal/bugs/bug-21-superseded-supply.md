# `cluster load` sent superseded prices

- **Found by** an independent test of the limits.
- **Symptom.** Orders limited to £100/MWh filled during a repeated load, although the latest price was £500/MWh.
- **Cause.** The loader sent every past publication in turn, and a tick could run between two of them.
- **Fix.** The loader reduces supply and limits to their net effect with `OperationCoalescer`, in a first load too. That class moved to
  the scenario module, so that `fleet` and the loader share it.
- **Test.** `ScenarioLoaderTest`, which failed without the fix.
- **Cost.** Supply and limits that ended before the running slot are not sent.
- **Second test.** An independent test of the fix found that 60 days of 200 tranches became one operation above 4 MiB, which failed the load.
  A publication now holds up to 288 slots (`OperationCoalescerTest.splitsSupplyThatWouldNotFitInOneMessage`).
